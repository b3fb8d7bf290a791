# A replaced broker process counted for its successor in the ISR

- **Found by** an independent tester (a model) of the core, with network faults only.
- **How it showed.** Broker 2 lost its network and was replaced by a process with the same `node.id`. A later partition separated brokers 1 and 3 from the
  controller and the replacement, and the old process reached them again. Broker 1 acknowledged 20 `acks=all` records while the controller had elected the
  replacement. None was readable afterwards, and the partition stayed unwritable.
- **Cause.** `PartitionLeader.findFollower` refused a broker epoch above the registered one, but accepted a lower one once the successor's stream had timed out.
- **Fix.** It refuses a lower epoch, for commits and for confirmations of the leadership. A link that is older than the registration needs no revocation: the
  registration removes the broker from the ISR, and only a link with the registered epoch is admitted again.
- **Test.** `SimulatedCommitRuleTest.replacedProcessDoesNotCountAsAnIsrMember` failed in 5 of 5 seeds without the fix.
- **Cost.** None. The random faults of the simulator still never run two processes of one broker.
