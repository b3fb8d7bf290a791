# The replay of a long tail exhausted a broker's heap

**Found by** two independent testers (models), of the core and of the operator's tools, and by reading, when `remote.ack.enable` became the default.

**How it showed.** After small writes to thousands of partitions and the loss of every disk, `partition recover` ended brokers with `OutOfMemoryError`.

**Cause.** A broker kept the sections of every partition that it might recover in memory, at 168 bytes each. With `remote.ack.enable`, a stream has up to 40 objects a second instead of one,
and each has a section for every partition that was written.

**Fix.** `TailCatalog` estimates the sections from the metadata. If they exceed the size of an index cache, it indexes only the next queued replays that fit, and reads the stream's indexes again for the
following ones. It drops the sections that the seal found redundant.

**Test.** `LongTailReplayTest`, which saw too few passes without the fix. The simulator's tiny cache makes its seeds take that path.

**Cost.** One more GET per tail object and pass.

**Remains.** A replay still needs one GET for each partition in each object, so its time grows with the number of writes and not only with their size.
