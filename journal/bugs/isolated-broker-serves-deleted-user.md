# A broker without a controller served a deleted user

- **Found by:** an independent tester (a model) of the guards.
- **How it showed:** A minute after their deletion, a user read a purged topic from that broker.
- **Cause:** An isolated broker closed only the connections that requested metadata.
- **Fix:** It closes each connection at its next request once another broker has had a controller session for 4 s, and with authentication also if it reaches at most half of the brokers. Logins and the operator requests of super users pass. Offset, transaction and InitProducerId requests are redirected like metadata requests.
- **Test:** `StaleImageTest.refusesADeletedUserWhileCutOffFromTheController` and `PartialFailureTest.closesTheCoordinatorConnectionsOfABrokerThatIsCutOff`, which failed without the fix. The tester's script has not been rerun.
- **Cost:** A cluster with authentication that has lost its quorum and half of its brokers serves no client, even from intact ISRs.
- **What remains:** The broker serves for about 8 s after the cut, for which [the deletion now waits](fenced-broker-serves-after-deletion.md). The login of a deleted user succeeds there, and its next request closes the connection.
