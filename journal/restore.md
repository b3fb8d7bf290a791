# Restore, snapshots and gaps

**Problem.** 0.1.0 trusted one snapshot that it never read back, any bucket that accepted a PUT, and an operator's word that the cluster was
stopped. A damaged object ended a restored chain for good, and a gap of 2^40 offsets had an end that no reader reached. Each fault has a system
test that failed before its fix. Nothing here was benchmarked.

## A damaged newest snapshot

| Option | Verdict |
|---|---|
| Read back and scrub only | Leaves a window, and no scrubber runs once the controllers are lost |
| Fall back to any older snapshot | Unsafe: it can name a manifest page that was replaced and deleted, or lack a gap that has writes above it |
| Write each snapshot twice | Doubles the traffic of a busy cluster |
| **Count a change as published when two consecutive snapshots have it** | One extra snapshot when changes stop. Falling back by one is then always safe |

The second snapshot needs another index for its key, so it can wait for the next tick of the cluster time, up to 0.5 s.

## Is the cluster running?

Object times need clocks, and a heartbeat object leaves tens of thousands of versions a day in a versioned bucket. The addresses in the snapshot
are unreachable from another site, or belong to someone else by then. The restore writes a probe that the active controller deletes with its next
listing, and also asks the configured controllers, which finds those without a quorum or without the store. It costs each restore 8 s.

## Which bucket?

"It has a snapshot of this cluster" fails as proof, because a controller with the wrong bucket writes one there. The marker has a random id that the
metadata log commits, so of two buckets only one can match. A broker stops instead of waiting, since as a leader it would hold up the uploads.

## A hole in the restored chain

The first design put a placeholder into every hole at the restore. That is wrong for the usual hole: uploads run in parallel, so segment k can be in
flight while k+1 is complete, and a disk still has k. The restore cannot see the disks. It therefore keeps the segments above a hole *detached*, and
the running cluster decides: a new upload replaces them, a leader whose log starts above the hole attaches them, and a recovery attaches them
with a gap. The same list takes the complete objects of aborted uploads, which 0.1.0 deleted 10 s after the loss of their only other copies.

An object with an intact footer keeps its entry, even with damaged records, so that putting the original back repairs it. A placeholder cannot be
repaired that way, because the entry's size and checksum are unknown. At first such an object was adopted at once, which
[lost its intact copies](bugs/recovery-deletes-copies-of-damaged-segment.md); now it stays detached too.

A hole can also be an upload that was skipped because its records were obsolete. At first the leader sent a skip beside the attachment, and whichever
arrived first won: one left a placeholder for an object that never existed, the other hid intact segments in a gap. Now only the attachment decides. A
hole without a key becomes a gap in the offsets topic, and in another topic if a broker's `assignments` file shows that its records were deleted. If that
file was not written in time, the hole counts as a lost object, which is reported and which DeleteRecords clears.

## The size of a gap

The controller could derive a reservation from the reported high watermarks, but a leader that is cut off at that moment would still believe in the
older, larger ceiling. So the leader asks, and obeys its first request before it is committed. The rate is measured over at least ten minutes, or a
one-second burst would reserve a day of its rate. A partition that a restore adopts, or that 0.1.0's log creates during a replay, must not get the
reservation of a new one, which is why `PartitionsAdded` carries it. A snapshot can lack the latest reservation, so a restore drops them all.

A consumer advances only past batches. A fetch inside a final gap gets one empty batch at the gap's last offset, as after compaction in Kafka. The Java
client and librdkafka accept it. It is not sent before the gap is in the bucket.

## Isolated replicas

A reassignment removes fenced replicas from the partition's state, so the state cannot name them. The recovery names every broker that is not active.
That asks for a confirmation too often when an unrelated broker is down, which is cheap beside a second leader.
