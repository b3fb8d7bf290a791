# kcat and KafkaJS kept a follower that no longer had the partition

- **Found by** an independent tester (a model) of clients and connectors.
- **How it showed.** After `broker drain` had moved the follower of a consumer with `client.rack`, its next record took almost 5 minutes.
- **Cause.** These clients keep a preferred replica for 5 minutes, also after `NOT_LEADER_OR_FOLLOWER`.
- **Fix.** A broker that is no longer a replica answers a fetch that has its rack and no leader epoch without an error, and names the leader as the preferred replica. Clients that send an epoch still get the error, on which they refresh their metadata.
- **Regression.** At first every broker outside the ISR did so. An independent tester (a model) showed that a paused leader then bound kcat to its temporary successor, whose later failure stalled it.
- **Tests.** `RackRedirectTest` covers which brokers redirect. `RackConsumerIssuesTest.deliversARecordAfterTheFollowerInTheRackIsRemoved` was an expected failure.
- **Cost.** One more round trip for those clients.
- **What remains.** A follower that is down cannot answer, so they wait until it runs again, or for the 5 minutes; `deliversARecordAfterTheFollowerInTheRackIsKilled` is expected to fail.
  The only remedy in the broker would be never to send them to a follower, which is what their setting asks for.
- **What remains of the redirect.** Both bugs were found by an independent tester (a model) of the latest fixes.
  - A regression of limiting the redirect to removed replicas: kcat and KafkaJS stall again when their running follower leaves the ISR (32 s observed).
    `Shard.findRedirectTarget` returns -1 for every replica, while a replica outside the ISR refuses reads. Suggested fix, not built: test the ISR again and keep the comparison of racks; a paused leader in the client's rack then needs its own check.
  - A remainder, not run on an earlier commit: after its follower was reassigned, KafkaJS stalls when the leader stops gracefully (36 s observed); kcat continues.
    The probable cause is that the redirect makes the leader its preferred replica for 5 minutes. No fix in the broker is known, except never to send KafkaJS to a follower.
  - `RackRedirectTest.answersAConsumerInItsRackWithoutAnErrorAfterLeavingTheIsr` and `RackConsumerIssuesTest.deliversARecordAfterTheFollowerIsRemovedAndTheLeaderStops` are expected to fail.
    The last assertion of `redirectsOnlyFromABrokerInTheClientsRackThatIsNoReplica` requires the regression's error, so a fix must change it.
