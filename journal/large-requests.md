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

## Not solved

DeleteTopics of 29,900 topics delays others by 4.5 to 4.9 s at the end of a full run, but by 149 ms if only Produce and Fetch precede it. So state from other requests, perhaps committed
offsets or a subscription, causes it; it was not profiled. A wide Fetch still evaluates and encodes all its partitions in one task.

`ListOffsetsRequest` finds duplicates with a `HashSet` of keys that are not comparable, so names that were chosen to collide still take
quadratic time, on the background loop.
