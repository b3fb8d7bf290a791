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
