# kcat and KafkaJS kept a follower that no longer served them

- **Found by** an independent tester (a model) of clients and connectors. Two more such testers found the faults of the first two attempts.
- **How it showed.** After `broker drain` had moved the follower of a consumer with `client.rack`, its next record took almost 5 minutes. The same happened when that follower was killed.
- **Cause.** These clients keep a preferred replica for 5 minutes, also after `NOT_LEADER_OR_FOLLOWER` or a lost connection.

| Attempt | Result |
|---|---|
| A broker outside the ISR names the leader as the preferred replica | A paused leader bound kcat to its temporary successor, whose later failure stalled it |
| Only a broker in the client's rack that is no replica does so | Both stalled again when their running follower left the ISR (32 s observed). KafkaJS kept the leader as its preferred replica, and stalled when that one stopped (36 s observed) |
| The same for every broker in that rack outside the ISR | Not built. It keeps the first fault for a paused leader in the rack, and exposes KafkaJS to the last one more often |
| **The leader names a follower only to a client that sends leader epochs** | No stall in the tests below |

No redirect back can work. A follower that is down cannot answer, and no response clears the preference of KafkaJS: `consumerGroup.js` only replaces it by another broker, and its check of the offline replicas looks up the leader's id.

- **Fix.** `FetchHandler` allows a redirect only if every partition of the request has a leader epoch, and the redirect back to the leader is removed. The epoch separates the clients well:
  librdkafka 2.1.0 began both to send it and to leave a follower after an error or a disconnection. A follower still serves a fetch without an epoch, since a leader of an earlier build can redirect to it during an upgrade.
- **Tests.** In `RackConsumerIssuesTest`, a killed follower stalled kcat and KafkaJS before the fix, and so did the stop of the leader after a reassignment; confluent-kafka passed before too.
  `ReplicaOperationsTest.servesAConsumerFromTheFollowerInItsRack` checks which fetches are redirected. `RackRedirectTest` covers fetches at followers and outside the ISR.
  A running follower outside the ISR has no test of its own, because these clients no longer reach any follower.
- **Cost.** kcat with librdkafka before 2.1 and KafkaJS read from the leader despite their rack, as with Kafka's default replica selector. That is traffic between racks.
