# A refused offset commit was acknowledged

- **Found by** an independent tester (a model) of clients and connectors.
- **How it showed.** `commitSync` for a deleted topic succeeded at a former coordinator.
- **Cause.** `OffsetHandlers` removed refused topics from the request from which the error response is built, so that response was empty.
- **Fix.** The coordinator gets a copy.
- **Test.** `DeletedTopicRequestTest.everyBrokerRefusesACommitForADeletedTopic` failed without the fix.
