# The pull protocol

## Problem

At the target scale most batches hold one record, and a broker has 200 to 400 replicas. Kafka spends 18 to 43% of its CPU
scanning the partitions of fetch sessions and 5 to 13% building and parsing follower fetches, and its follower has one fetch
in flight, so a sync on the follower sits inside the round trip.

## Options

These were compared on paper; only the third was built.

1. **Kafka's Fetch between brokers.** Rejected on the profile above; a Fetch also cannot say "received but not yet
   synced", so the next one has to wait for the sync.
2. **Numbered pulls, each answered by one response.** Every response that carries only a high watermark uses up a pull, and the
   follower has to replace it even though it has nothing to report. That is one extra packet in each direction per commit.
3. **Pulls that grant bytes** (chosen). The leader keeps a cursor per subscription and sends while the grant lasts; the follower
   sends a pull when a sync completes, with the synced positions of the partitions in that sync. In steady state there is one
   frame each way per pacing interval, whatever the partition count, and the follower still controls the rate.

## Details that were not obvious

- **Subscriptions wait at the leader.** Followers often learn of an epoch before the new leader does. An error and a retry would
  add the retry interval to every failover; parking the subscription adds nothing.
- **Confirming leadership costs one frame per stream, not per partition.** A follower writes its unsubscription before any
  later probe answer, so an answer confirms every epoch that is still subscribed.
- **A refused ISR proposal must still raise the partition epoch.** Otherwise a delayed duplicate of it could be accepted after the
  leader has stopped waiting for the proposed member. With that rule the leader needs no response at all: a proposal is open
  until an image shows another partition epoch.
- **Removing a marker must reopen a segment.** A follower with records up to 80 of epoch 3 and an empty epoch 4 has closed its
  segment at 80. If the next leader has epoch 3 up to 100, the follower has to continue that segment, or the replicas'
  boundaries differ.
- **Timeouts count ticks, not time,** so a leader that was paused does not blame its followers.
- **A leader resigns only on evidence that it is the problem:** a follower is unreachable, or is ahead of the leader's own sync.
  When all disks stall together, an election helps nobody.
- **Clients see only epochs that have records.** A replica rebuilt from the remote end never learns of old empty epochs, and
  would otherwise answer OffsetForLeaderEpoch differently from its peers.
- **"Fully uploaded" holds the high watermark, not the appends.** The record of a graceful full stop has to be withdrawn before
  the next commit. Parking writes would need a queue; holding the high watermark reuses the wait for a pending proposal.
