# The spin model of the replication protocol

## Problem

The simulator samples executions of the real code. The rules for elections, the eligible set and truncation also need an exhaustive
check, and it must be fast enough for CI. No TLA+ checker is packaged for our platform, so the model is in Promela.

## Making it small

The first version had a step for everything that is a message in the design. It needed 1,766,362 states for two epochs, one record and
one restart, and no case with three epochs finished in 45 s. These changes together brought the small case to 244,411 states (their
gains were not measured separately):

- Followers learn an epoch only when they pull. Learning earlier only disables steps.
- Reports are collected within the election's step, because a replica's log does not change after its report.
- A leader's proposal to remove a follower is the controller's removal: under the union rule it has no effect until it is committed.
- Replicas 1 and 2 are symmetric until epoch 2.

Most states lie in the last epoch, and the main question there is who could be elected next. So that election is checked but not
applied, which adds no state.

## Results

spin 6.5.2 with full state storage. `scripts/check-model` took 67 s with three cases at a time (195 s of CPU time) on a loaded virtual machine.

| Case | Epochs | Records | Restarts | Of these | Uploads | States |
|---|---|---|---|---|---|---|
| `failover` | 3 | 2 | 1 | 1 rollback | no | 14,142,523 |
| `repeated-restarts` | 3 | 1 | 2 | 1 rollback | no | 10,252,464 |
| `uploads` | 3 | 2 | 0 | | yes | 5,430,077 |
| `full-power-loss` | 2 | 2 | 3 | 1 rollback | no | 5,819,912 |
| `two-erased-disks` | 2 | 2 | 2 | 2 erasures | no | 2,331,630 |
| `uploads-and-rebuild` | 2 | 2 | 1 | 1 erasure | yes | 1,594,603 |

All invariants hold in these cases. Each of the nine removed rules gives a violation, eight of them within 24,000 states.

## Findings

- **A rollback and an erased disk together lose acknowledged records.** The ISR is {A, B} and C lags. One of the two returns with an
  empty disk and loses its eligibility; the other returns with an old disk and is "the only" eligible replica, so its report decides.
  The records are then on no disk, so no election rule can save them, but their offsets are reused without a reported gap. Each fault
  alone is tolerated. The case `rollback-and-erasure` pins this limit.
- **The epoch check of `CommitSegment` protects the object, not the offsets.** A deposed leader uploads only committed records, and
  the contiguity check keeps the chain right. Without the epoch check, the first violation is a late commit of an upload that the epoch
  change has aborted, whose object is then deleted.
- **A wrong guess about the model itself:** truncation to the high watermark passed at first. The truncation and the next pull were one
  step, which fetched the lost record again before any assertion ran. The candidates are now checked between the two as well.
