# A transaction committed without a record after its tail object was given up

**Found by** an independent tester (a model) of the operator's tools.

**How it showed.** A transaction was open when every disk was lost, and the last tail object of a stream was corrupt. The operator moved it out of the bucket, as the error advises, and recovered. The commit then succeeded with two of
its three acknowledged records.

**Cause.** A gap counted as having lost uploaded records only if a sealed stream reached into it. The seal takes the stream's extents from its last object, which was now an earlier one.

**Fix.** A gap also counts so if the metadata has a confirmed tail end inside it, or while any stream lacks the object before its seal. The partitions of that object are unknown, so this applies to all. The transaction is then aborted.

**Test.** `TransactionIssuesTest.commitsNoTransactionWhoseLastTailObjectIsLost` fails without the fix, for each of the two conditions. The tester's script holds in a copy with `--skip-unreadable`, which its recovery now needs.

**Cost.** Until such a stream is removed, at least 6 hours later, every recovery aborts the open transactions of its partitions.

**What remains.** An object that vanishes before the seal is written, and that its broker had no time to report, leaves no trace.
The bucket then equals that of a history in which the last write was never sent, and no commit request says how many records its transaction has. So a recovery commits in both histories or in neither.

**A failed attempt** counted every gap as having lost uploaded records. `TransactionIssuesTest.commitsNoTransactionWhoseLastTailObjectVanishesBeforeTheSeal` then passed, but both cases of `commitsAnOpenTransactionAfterTheLossOfEveryDisk` failed:
a complete transaction that a Flink checkpoint relies on is aborted, which loses its records although the store has lost nothing. It was undone.
