# Local storage: WAL, tail cache and segment files

## Problem

Every acknowledgement needs a sync, a broker has up to 2,000 replicas, and most batches hold one record. A sync per
partition cannot work, and on the test machines the first touch of a memory page, page cache included, costs 0.6 to 4 s
per GiB.

## Design

- One ring per shard is both the tail cache and the WAL's write buffer. A batch is copied into it once, in WAL format. A
  record that crosses the end of the ring also continues in an overflow area, so every reader sees contiguous bytes.
- One synced direct write is one block-aligned frame, so no write touches a block with synced data. The frame's checksum
  folds in each batch's own CRC instead of reading its bytes again.
- Only one frame is in flight. So a valid frame header after an invalid frame proves damage, and without one the invalid
  frame is a torn tail. Corruption of the very last frame cannot be told from a torn write.
- WAL files have a fixed size, and the file of the next position always exists, which makes a short or missing file
  detectable. New files are sparse; zero-filling them would write every byte twice for a gain on the first lap only (not
  measured). Freed files are renamed to future numbers, and the number of spares follows the load.
- Segment files are written with direct I/O and are synced only by checkpoints. A closed segment ends with a footer that
  holds its index, so a repair is one rename. Each index entry holds the size, maximum timestamp and checksum of the prefix
  before it, so a truncation reads one index interval.
- Every segment file has a unique id, and a truncation's record carries the resulting totals and index. Replay therefore
  reads no segment, and is correct over files in any later state.
- A different shard count, ring size or file size, and any damage, take one path: replay with the old layout, sync, write
  checkpoints for a new set of WALs, and switch by replacing one file.

## What was tried

All figures are single runs of the storage module alone: 2 shards pinned to 2 cores of a 32-core virtual machine whose
cores and disk other jobs were using (load average 28 to 75). They show direction, not size.

| Change | Before | After | Kept |
|---|---|---|---|
| Ring from `calloc` instead of `ByteBuffer.allocateDirect`, which touches every page | new directory opens in 0.7 and 3.1 s | 0.2 and 0.4 s (1.3 and 2.4 s with a saturated disk) | yes |
| Huge pages for the ring (`madvise`); first touch of 256 MiB, three alternating runs | 155 to 180 ms, longest stall 1.5 ms | 962 to 1,037 ms, longest stall 10 ms | no |
| Replay leaves its last ring of segment writes to the background; checkpoint every 384 instead of 512 MiB; measured together with `calloc` | restart after a kill at 200,000 batches/s: 3.9 s | 1.4 and 1.6 s (4.3 s with a saturated disk) | yes |
| Flush visits ranges of the ring instead of a slice per batch | 18 MB/s allocated at 200,000 batches/s | 6 MB/s | yes |

Huge pages were expected to make the first lap cheaper; they made it six times slower.

| Load, with validation | Result |
|---|---|
| 200,000 one-record batches/s of 1 KB, 200 logs, 4,000 producers | sustained with 0.8 to 1.0 cores, about half of it on the event loops; it fell to 70,000 to 145,000 in a run with a saturated disk |
| 256 KiB batches, 48 logs, closed loop | 340 to 1,150 MB/s with 0.3 to 0.8 cores; the shared disk is the limit |
| 16 KiB batches, 2,000 logs, closed loop | 400 to 565 MB/s; appends wait for checkpoints, which sync each changed file |
| Restart after a kill in those closed loops, with 1.3 to 2.4 GB of WAL files | 4.1 to 9.0 s |

Large batches, file reuse, huge pages (where the conclusion above was reversed) and checkpoint sizes continue in
[disk-bandwidth.md](disk-bandwidth.md), and restart time in [restart.md](restart.md).

## Faults that tests and review found

- The first truncation cut at the start of the segment when its file was damaged. That can drop committed records from a
  replica that still counts as in sync. It now fails, and the caller leaves the ISR first.
- A corrupt frame whose successors lay in a shortened file passed as a torn tail (seed 13230 of the random damage test).
  The search for later frames now checks file sizes too.
- The model test fails within 50 seeds for each of six injected defects: no segment sync, no directory sync, no sync after
  a WAL rename, no WAL sync during replay, deletion before its record is durable, and no copy at the end of the ring.
