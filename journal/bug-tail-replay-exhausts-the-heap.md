# The replay of a long tail exhausted a broker's heap

**Found by** reading, when `remote.ack.enable` became the default.

**How it showed.** By calculation: 15 minutes of 30 objects a second, with 200 written partitions on a broker, are 5.4 million sections or 900 MB.

**Cause.** A broker kept the sections of every partition that it might recover in memory, at 168 bytes each. With `remote.ack.enable`, a stream has up to 40 objects a second instead of one,
and each has a section for every partition that was written.

**Fix.** `TailCatalog` estimates the sections from the metadata. If they exceed the size of an index cache, it indexes only the next queued replays that fit, and reads the stream's indexes again for the
following ones. It drops the sections that the seal found redundant.

**Test.** `LongTailReplayTest`, which saw too few passes without the fix. The simulator's tiny cache makes its seeds take that path.

**Cost.** One more GET per tail object and pass.

**Remains.** A replay still needs one GET for each partition in each object, so its time grows with the number of writes and not only with their size.
