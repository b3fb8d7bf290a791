# Large requests

## Problem

A request was limited only by its bytes, and ran on the shard of its connection. DeleteTopics with 4,000 unknown ids took over 20 s,
and creating 30,000 partitions stalled other writes for 5 to 46 s. `scripts/benchmark requests` now sends the largest request for every
array of every schema while another client writes and reads.

## Decisions

- **Entries are limited before they are allocated.** The generated parsers call `Readable.remaining()` after each array length, which
  is where `RequestReader` counts. A pass over the schema before parsing was rejected, because every Fetch would be read twice.
- **Two background event loops** take large requests, and small ones that scan the cluster. With one, a large request would delay
  every `kafka-acls.sh --list`. Moving all administrative requests there was rejected for the same reason.
- **Operations start in batches of 256**, the next when one has finished or after 250 ms. Starting all at once queued ISR changes behind
  30,000 controller requests, most of which then timed out. A strict window was rejected: ListOffsets of unavailable partitions would
  wait for its timeout once per window.
- **Produce and Fetch stay on their shard**, in slices, because they use the connection's state.

## What went wrong

The figures are single runs on 32 CPUs with a load average of about 55, so they show the causes and not the product's speed.

- **The guess that colliding keys cost quadratic time.** Kafka's keyed collections grow by removing each entry, and each removal reseats
  its whole cluster: cubic time for equal keys, and quadratic for consecutive partition indexes. A limit of 1 s of CPU time in the
  reader therefore took 8 to 10 s to fire, and refused a valid CreateTopics with 29,900 assignments. `LargeRequestReader` now parses by
  the schema and inserts under temporary keys: 0.5 s for 29,900 equal names, on the background loop. Only 128 entries are parsed inline.
  The stock client has the same cost when it reads such a response, so the test and the benchmark decode by the schema too.
- **Every shard looked up every topic for each image.** With 29,900 topics a reassignment of all took 28 s and delayed other clients by
  2.2 s. One pass over the two sorted maps for each image was not enough: it ran on the loop that
  sends heartbeats, and after a broker was fenced that loop fell 50 s behind. Applying a delta now reports the topics that it touches.
- **Opening 3,700 replicas on each shard in one task** delayed writes by 1.0 to 1.9 s. A broker now opens 256 every 10 ms, and any other
  at its first request.

## Profiles on 8 CPUs

On one virtual machine, 18 of 194 cases exceeded 100 ms; after these changes together, and with more request types, 12 of 227. One run each.

- **The first touch of memory pages** took most samples while a shard received a 63 MB frame, and is the suspected cause of collections of up to 219 ms. The heap and
  the C library's allocations now use huge pages. The delay by 63 MB for 29,900 partitions fell from 138 to 59 ms, but was 118 ms in a second run, so the gain is not established.
- **Removing subscriptions took quadratic time**, 39 of 57 samples in a stall of 285 ms: consecutive handles form one probe sequence. `HandleMap` mixes them.
- A checkpoint built several streams for each empty transaction index, and the scrubber visited all replicas in one task: stalls of 60 to 160 ms.
- Small writes waited behind a large one at a [full tail cache](bursts-and-overload.md#a-nearly-full-tail-cache).

## Transactions, purges and the remaining stalls

A flight recording on 8 CPUs, with the consecutive samples of each event loop grouped into stalls. The figures are one run before and two after all changes together, on three
machines whose speeds differ; no change was measured alone. [The manual](../docs/limits.md#requests) has the result, which is for commit dcb285b7, before compressed segments.

| Cause | Change | Before; after, ms |
|---|---|---|
| For each image, a coordinator looked up every topic with a committed offset. Deleting 29,900 topics makes many images, and the broker was fenced | Once a minute, since it only frees memory | 6,866; 274, at most 100 |
| Slices did not yield: Netty checks its time quantum only every 64 tasks, which are 16,384 elements. A shard also evaluated all partitions of a fetch in one task | A timer starts each slice, and a round runs in slices | 243; 116, 117 |
| EndTxn queued all markers at once | Batches of 512 | 406; at most 100 twice |
| Hiding a topic updated all its replicas in one task (by reading) | Above 4,096 partitions they are updated like new ones, in intervals | 520; 346, 251. The rest was not explained |
| Group lag, transaction descriptions and the tiering of thousands of changed logs ran in one task of a shard | Other loops, and slices | Stalls of 60 to 130 |

The number of cases above 100 ms did not fall: 12 of 227 earlier, 23 and 11 of 252 now. Most lie between 100 and 180 ms and differ from run to run.

## Not solved

**Collections.** Each new replica is 5 KB that survives, so creating 29,900 causes four or five pauses of 100 to 220 ms on each broker, one after the other. About half is the first touch of pages.
One run of each option:

| Option | Pauses, ms | CreateTopics delays others by, ms | Decision |
|---|---|---|---|
| None | 64 to 185 | 388, 354 | |
| `-XX:MaxNewSize=64m -XX:MaxTenuringThreshold=2` | 80 to 195 | 595 | No gain |
| `-XX:+AlwaysPreTouch` | 47 to 91 | 475 | Rejected: a broker started 3 to 5 s later, and the controllers paused for up to 509 ms when their heaps grew |

The floor of this design is the copying of 150 MB of new replicas: the pauses of 47 to 91 ms with touched pages, on top of the 33 to 58 ms that other clients wait without any request.
Smaller replicas, whose tiering and scrubbing state is created at the first write, or a concurrent collector would be the next steps.

**A coordinator handles a request in one task.** With 29,900 topics each pass of lookups in the image's trees takes 30 to 50 ms, and a commit or a transaction makes several.
The sample of group lag reads all offsets of a group that way every 10 s, which can add to any other case. A wide Fetch is still parsed in one task, and encoded in another.

`ListOffsetsRequest` finds duplicates with a `HashSet` of keys that are not comparable, so names that were chosen to collide still take
quadratic time, on the background loop.
