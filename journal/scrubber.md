# The scrubber

## Problem

Reads verify every byte, but history that nobody reads can be damaged for months before a replay finds out. A repair is possible only
while a broker still has the segment, which is 6 hours by default.

## Budget

The figures are computed for 45 brokers, 1.5 GB/s and 20 PB, not measured. Only the last option was built.

| Option | Rate for each broker | Result |
|---|---|---|
| A full pass every 7 days | 735 MB/s | Over six times the replay budget of 111 MB/s, and nearly every finding comes too late for a repair |
| One uniform pass within a small budget | 8 MiB/s | A pass takes 610 days, so almost no object is checked while it can be repaired |
| HEAD requests | Almost none | Finds missing objects, but no changed byte |
| Each new object once, and a slow pass over the rest | 33 MB/s, and 8 MiB/s | Chosen: it spends the budget where a repair is possible |

New objects, old objects and local segments have separate rates, so that none starves another. Together they count as one client of the
cold-read budget. A pass starts at a random offset, because no position is stored and restarts would otherwise repeat the same prefix.

## Repair

A repair could commit a new object under a new key, but that needs a metadata record that replaces an entry, also inside immutable
manifest pages. Instead the leader encodes the segment again, and completes the write under the old key only if the bytes equal the
committed ones. Readers, cached footers and late writes then stay correct.

The cost is that the encoder needs the producer state at the segment's end, which the local file lacks. It comes from the object's own
footer, or from the uploader's memory. If both are gone, the scrubber reports the object and the local copy is kept.

Wrong guess: the three loops never meet at one object. A pass's first failed read reports the damage, which starts the recheck loop on
the same object, and both repaired it. The bytes were right, but the upload was doubled and a system test counted three repairs for two
objects. Checks of one key now run in sequence.
