# No test filled the heap shares together

**Found by.** A reviewer (a model) of the documents.

**Symptom.** The shares left 4% of the heap, and each was tested apart from most others. No crash was observed.

**Cause.** Shares were added one at a time.

**Fix.** None in the product. Transactions were put into the share of the producer state; topic settings take a further 1/64.

**Test.** `HeapSharesTest` fills the shares of replicas, topic settings, quotas, groups, producers, fetch sessions and connections on one 1 GiB broker, which keeps serving. It passed without a change of the shares.

**Cost.** About a minute of test time on a loaded machine.

**Remaining.** The test does not fill the index caches, the memory of compaction or the background queues. With the queues, the limits add up to about 110% of the heap, and
`HeapReserveIssuesTest` is expected to fail. Closing that needs lower limits, which existing clusters may already have reached, or a larger heap at the expense of the direct memory; neither was built.
