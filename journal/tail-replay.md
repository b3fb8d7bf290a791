# Replaying the tail after the loss of every disk

**Problem.** A replay read each partition's section of each tail object with its own GET, and the pipelined stream had doubled the number of objects. The broker that registered first became the read-only leader of every partition, and so did all replays.
Every replica also repeated its log report every 250 ms, and the controller decided each one again.

All figures are single runs: three brokers, three controllers and the embedded store behind 30 ms, on six CPUs that other test clusters used at the same time. Times run from the erasure of the disks, and include 8 to 31 s for the brokers' start. Every acknowledged record was read afterwards.

| Partitions, writes | Design | Tail objects | All GETs | Until all are writable |
|---|---|---|---|---|
| 200, 60 s of 10,000 records/s | One GET per section | 8,526 | 406,925, of which 405,266 on one broker | 328 s |
| | One pass, beside the listing | 8,816 | 9,637, evenly on three brokers | 29 s, on less busy CPUs |
| 3,000, 30 s of 1,500 records/s | The same | 1,233 | | The command timed out four times, and nothing had been recovered when the run was stopped at 132 s |
| | One pass | 1,760 | 8,278 | 108 s |
| 3,000, 15 minutes of 1,500 records/s | One pass, after a complete listing | 131,120 | 127,096 | 235 s, of which the command took 204 |

About three GETs for each partition are not for tail objects: they read the footers and the producer state of segments. The phases of the last run:

| Phase | Seconds | Limited by |
|---|---|---|
| The command shows the copies | 18 | 32 requests at a time, each with a survey of the brokers and a log entry |
| It starts the recoveries | 28 | The same |
| A broker lists its stream | 24 to 79 | The embedded store reads the whole directory for each page: 1 to 1.8 s per 1,000 keys |
| It reads and appends | 22 to 50 | About 1,000 objects a second on each broker |
| Segments, gaps and elections | About 15 | |

The listing now runs beside the reads, which by calculation saves the shorter of those two phases. The long run was not repeated.

## Options

| Option | Result |
|---|---|
| Index every object first, then read the sections in ranges | The index of a broker is 168 bytes for each partition in each object. That had already needed [several passes](bugs/tail-replay-exhausts-the-heap.md) |
| Sort the sections into a file on the broker's disk | Replays could start at any time, but the tail would need twice its space, on a disk that may be too small for it once |
| One broker reads a stream and sends the sections to the others | A new protocol, for the case that the next row avoids |
| **The broker that wrote a stream replays its partitions, in one pass** | Memory is a window of downloads. A replay that misses the start of a pass needs another one, so a pass starts when no replay has arrived for 1 ms per object, between 0.25 and 3 s |

A partition's tail is mostly in one stream, because a change of leader closes and uploads its segment. If the brokers return with other ids, each reads every stream that its partitions were in.
An object's first GET takes 16 KiB for each waiting partition, so one partition's recovery reads little more than the indexes.

**Reports.** A broker's client now omits a report that its session already has. The repetitions had two other jobs, which needed replacements: the controller retries up to 1,000 waiting elections every 250 ms, and asks for a report that it has dropped.

## Not changed

- **Writes resume after the upload, not before the replay.** An idempotent producer's retry must find its batch, so no write can precede the replay. A write before the upload would wait for a follower to copy the same bytes.
- **How long objects are kept.** A stream is trimmed below its oldest record that no segment has, so one partition keeps the objects of a whole `segment.ms`: one broker read 26,000 of its 44,000 objects, and the others all.
  Their sections below the remote end are skipped without being decoded.
- **Repeated blocks** are downloaded again. An object's key does not show which predecessors it makes redundant.
