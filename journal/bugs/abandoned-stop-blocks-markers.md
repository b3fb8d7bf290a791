# After the flush of a full stop that did not follow, transactions stayed open for a minute

**Found by** the simulator, whose check then exempted it.

**How it showed.** A transaction with a timeout of 10 s blocked `read_committed` for a minute.

**Cause.** The flush made each partition refuse all writes for a fixed minute. That must include markers, because the disks may be erased afterwards.

**Fix.** The refusal is a lease of 15 s, which `cluster stop` renews every 3 s while it flushes. So it also lasts as long as a flush of over a minute. The simulator's exemption is removed.

**Test.** `TransactionIssuesTest.abortsAtTheTimeoutAfterAnAbandonedFullStop`; `FullStopFlushTest` for the renewal.

**Cost.** If the command pauses for 12 s before it stops the brokers, writes resume, and the stop leaves them on the disks only.

**What remains.** An abort can still be up to 15 s late.
