# The replay of a long tail could exhaust a broker's heap

**Found by** reading, when `remote.ack.enable` became the default.

**How it showed.** Only by calculation: 15 minutes of 30 objects a second, with 200 written partitions that a broker has led, are 5.4 million sections or 900 MB. A run without the limit, with
450,000 sections per broker and a heap of 192 MB, did not run out of memory in its 100 s.

**Cause.** A broker kept the sections of every partition that it might recover in memory, at 168 bytes each. With `remote.ack.enable`, a stream has up to 40 objects a second instead of one,
and each has a section for every partition that was written.

**Fix.** `TailCatalog` estimates the sections from the metadata. If they exceed the size of an index cache, it indexes only the next queued replays that fit, and reads the stream's indexes again for the
following ones. It drops the sections that the seal found redundant.

**Test.** `LongTailReplayTest`, which saw too few passes without the fix. The simulator's tiny cache makes its seeds take that path.

**Cost.** One more GET per tail object and pass.

**Remains.** A replay still needs one GET for each partition in each object, so its time grows with the number of writes and not only with their size. In one run on 6 CPUs that other tests overloaded,
150 s of 15,000 records/s to 600 partitions left 8,142 objects with 1.36 million sections. `partition recover` took 410 s, and all 2,199,615 acknowledged records were read afterwards.

**Superseded.** [One pass over each stream](../tail-replay.md) replaced the catalog and its test.
