# An undelete under another name dropped writes and blocked Java producers

- **Found by** an independent tester (a model) of the operator tools.
- **How it showed.** After `topic undelete --as`, 200 acknowledged records of a running librdkafka producer were not in the log. A Java producer got no more metadata for any topic.
- **Cause.** Clients keep sequences and topic ids by name, while the topic kept its producer state and its id.
- **Fix.** A rename increments the id that clients see, and starts a leader epoch. A producer whose last batch precedes that epoch counts as one with lost state. Fetch sessions with the old id end, and KIP-848 members get their assignment again.
- **Test.** Both rename tests of `DeletedTopicRequestTest` failed without the fix; the producer test failed at the metadata wait, before it reached the sequences.
