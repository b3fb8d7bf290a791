# Restart after SIGKILL

## Problem

A broker on 2 CPUs with 2,000 replicas and 20 GB should serve within 5 s of its start. The first measurements:

One broker on 2 CPUs of the quiet machine, with 2,000 replicas and 3 to 4 GB, killed at 200,000 records/s. Recovery took 2.4, 3.8 and
4.7 s, and the broker served 6.3, 7.9 and 8.3 s after the signal. The other 3.6 to 4.1 s are the start of the launcher and of the JVM, and
the registration. Two CPUs have one shard, so these runs do not show the gain of parallel replay.

Checkpoints then went from 512 to 256 MiB and from 60 to 10 s, which bounds the replay at about 420 instead of 670 MiB. That was not
timed on a quiet machine. A profile of a start shows 4.1 CPU-s in the JIT compiler, 2.1 in replay and 1.5 on the main thread,
over a third of which is class loading.

## Method

The set-up is in [the measurements of 0.1.0](measurements-0.1.0.md#restart). The broker had its two CPUs to itself, but builds and tests saturated
13 other CPUs of the virtual machine (load average 30 to 137) and shared the disk. The same version took 4.0 to 6.9 s
within an hour. The length of the WAL at the kill varies too, so each design is compared on the phase that it changes.

## Profile and roofline

Wall time at 15,000 records/s, from log lines and a wall-clock profile. The start used 7 to 11 CPU-s, of which the JIT compiler had 3 to 4.

| Phase | Before | Limit |
|---|---|---|
| The launcher's first JVM, which chooses the options | 0.5 to 0.7 s | 0.1 s, an empty JVM |
| JVM, logger, command line parser, Netty | 0.9 s | 0.1 s |
| Checkpoint, and the listing of 2,000 directories | 0.2 s | |
| WAL replay | 0.6 to 2.2 s | 420 MiB at 2.3 GB/s: 0.2 s, and 0.15 s for the check that no later frame exists |
| Segment writes, only if the WAL exceeds the tail cache of 320 MiB | 1.2 s | 320 MiB at 850 MB/s: 0.4 s |
| Registration and the metadata snapshot, mostly Jackson's initialization | 0.8 to 1.4 s | A few round trips and syncs |
| Client listener, of which 0.56 s initialize Kafka's `ApiKeys` | 0.8 to 1.6 s | |

The limits add up to about 1 s. The 20 GB cost nothing: recovery after a graceful stop took 0.26 s.

The WAL read was five times slower than the disk. The cause is the first write to each page of the tail cache, which costs this virtual
machine 3.7 ms of system time per MiB even with huge pages. A direct read of 64 MiB took 0.02 to 0.03 s into used memory and
0.25 to 0.36 s into new memory. That adds up to 1.2 s to the roofline here.

## Designs

| Design | Its own gain | Kept |
|---|---|---|
| Less work: the first JVM loads neither picocli nor the logger, and a command inspects only its own subcommand | The first JVM uses 0.36 instead of 0.62 CPU-s. Recovery begins after 1.15 to 1.57 instead of 1.42 to 1.62 s (4 runs). The total showed no gain in these runs, whose WALs were longer | Yes |
| A thread initializes Jackson and `ApiKeys` during recovery | From recovery to serving, 1.0 to 1.2 instead of 1.8 to 2.7 s (4 and 8 runs). It competes with replay for the CPUs; that cost was not isolated | Yes |
| Replay writes the files of different segments on 8 threads | Recovery of the same long WAL, median 3.7 s (2.4 to 4.5) instead of 4.4 s (3.3 to 5.3), faster in 11 of 13 pairs. Nothing for a WAL that fits the tail cache | Yes |
| Class data archive, trained on a real broker | Time outside recovery, 2.2 and 2.4 instead of 3.2 and 3.8 s, before the changes above | No |
| The same with `-XX:+AOTClassLinking` | 2.4 and 2.5 s | No |
| JDK 25 AOT cache, with method profiles | 2.4 and 2.5 s; C2 used 2.1 instead of 1.5 CPU-s | No |
| Class data archive, trained without a cluster | On top of the first two designs: time outside recovery, 1.8 to 2.6 instead of 2.2 to 2.6 s (4 runs). `topic list` 0.9 to 1.1 instead of 1.3 to 1.5 s | No |
| Read the WAL on 4 threads, to divide the page faults | Only a test program: 0.18 to 0.25 instead of 0.25 to 0.36 s per 64 MiB, with both CPUs free | Not built |

### Why there is no archive

The archive was the expected winner. But it is valid for only one JDK build and one class path, so the release cannot contain it.
`-XX:+AutoCreateSharedArchive` writes it at exit, which a killed broker never reaches. Training on a real broker needs a cluster during
the build or the installation, and the dump alone took 7 to 20 s on busy CPUs. picocli's class files are too old to be archived.

The version that was built trains without sockets or data: cda583d "Start nodes and commands from a class data archive", removed by
5662db9 "Remove the class data archive". Its creation took 8 s, against 13 s for the whole build, and a read-only installation needed one more
step after each update of Tierlog or the JDK. The codec thread had by then hidden most of the class loading that it saves.

## Result

Seconds until the broker serves at 15,000 records/s, in three series of alternating runs:

| Series | Before | After |
|---|---|---|
| 1 | 4.6, 6.1, 5.3, 6.1, 6.9 | 3.4, 5.2, 4.6, 4.5, 4.0 |
| 2 | 5.6, 6.2, 6.0, 5.7 | 10.9, 6.4, 5.1, 4.9 |
| 3 | 6.8, 6.8, 6.8, 6.8, 5.6 | 4.2, 5.7, 5.7, 6.0, 7.2 |

"After" also has other changes of the same half hour, mostly refactorings. The 10.9 s had 7.8 s of recovery and were not profiled. One suspect was
that replay started a thread for each single deletion; series 3 no longer does, which proves nothing about that run.

At 60,000 records/s, kills just before a checkpoint gave 6.3 and 6.6 s. A series at that rate overloaded the other brokers' shared CPUs and ended
after three restarts: 7.5 and 6.3 s before, 6.2 s after.

What remains is the length of the WAL. Checkpoints after 128 MiB should keep it within the tail cache, but double the syncs of up to 2,000
files under load. That trade-off was not measured.

## The start with tail objects

With 200 replicas, the start [took 16% longer than on 0.1.0](other-inputs.md). Recovery is equal, at 0.9 to 1.1 s. But from recovery to serving took 1.6 to 1.7 instead of 0.7 s.
A start saturates both CPUs, so all work counts: of 10.4 CPU-s in its first 6 s, the compilers had 43%, the main thread 14%, the AWS SDK 12%, the codec thread 11% and WAL replay 6%. Class loading and lambda linkage are two fifths of what is not compilation.

One broker of a loaded cluster on a virtual machine was restarted with each variant in turn. Means of `cluster start --node`, whose runs vary by 0.6 s each way with the length of the WAL:

| Design | Its own gain | Kept |
|---|---|---|
| The first store call waits until the broker serves, so the tail uploader loads the SDK later | None: 0.93 against 0.94 s from recovery to serving (6 runs). This was the expected cause | 95aa682d, removed in 13bfa8d4 |
| No bytecode verification | 4.97 against 5.58 s (3 runs), and 4.83 against 5.18 s (6 runs, whose recoveries differed by 0.29 s) | d809718f, removed in 6a0600bc: not a safe default |
| No optimizing compiler, as a bound on what deferring it could gain | 4.82 against 5.58 s (3 runs) | No |
| Compiler threads at nice 10 | 5.00 against 5.58 s (3 runs) | No: its effect under load was not measured |
| The launcher loads its client by a request to another broker | 0.88 instead of 1.0 s from serving to the command's end, in different series. Nothing for the broker itself | 5d230632 |

So the regression remains, and no single cause was found. The design with the most room is still an archive that is trained on a real broker.

## Tests

The first test of the parallel writes passed when most of them were skipped: it read every log before the restart, and a read flushes the log.
`RealDiskTest` now leaves the last batches of 39 logs only in the WAL, and fails with that defect.
