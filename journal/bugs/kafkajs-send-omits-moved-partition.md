# A KafkaJS `send()` resolves without the records of a moved partition (open)

**Found by** an independent tester (a model) of the clients. After a pause of one broker, a `send()` to three partitions resolved with two results, and one record was not stored.

**Cause.** KafkaJS 2.2.4 keeps one response for each broker during a `send()`, and retries only the brokers without one. If the partition's new leader has already
answered for another partition, the retry has nothing to send and succeeds. No broker has received or acknowledged the missing records.

**Why no broker can fix it.** Let broker 2 acknowledge partition 1, and let broker 1 die before it reads the request for partition 0. The acknowledgement was correct, and its request
does not show that the call has other records. The client's only further request is Metadata, which looks like any other refresh. Naming broker 2 as the leader causes the loss,
and an error would have to go to every refresh. These alternatives were examined in the client's source, and not built:

| Alternative | Result |
|---|---|
| The former leader forwards the batch, or answers with a fatal error | Neither covers a dead leader. The error also fails every send that a retry would complete |
| Metadata gives the new leader another rack or address, so that the client forgets its response | The client sends the acknowledged partitions again with new sequences, which duplicates records despite idempotence |
| Never elect a broker that leads another partition | Impossible with more partitions than brokers |

**Test.** `KafkaJsIssuesTest.storesEveryRecordOfAResolvedSendAfterALeaderChange`, expected to fail. [Compatibility](../../docs/compatibility.md#tested-clients) has the workaround.
