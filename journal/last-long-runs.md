# The last long runs

All ran on one machine with 32 cores, beside other work, at load averages of 70 to 390.

## Histories

An independent tester (a model) recorded two overlapping runs of 17 minutes on f43b1b27, each with 4 brokers, 3 controllers and a reader, and checked them with checkers that are not part of the project.
They had 105 faults, among them 3 losses of all broker disks, 2 lost sites and 11 drains; 606,389 acknowledged records, 4,169 committed transactions and 25,236 offset commits.

No acknowledged record was lost, duplicated or changed. A restarted reader's latest or stable offset decreased 69 times during a recovery, which is a known issue, and 29 stalls of 120 to 128 s fell within one
loss of the site. TLS, purges, damaged disks and the time bounds of failovers were not checked. The later changes to the product had no such run.

Six of the project's own history tests reported `NO_PROGRESS`, of up to 208 s and mostly in the KIP-848 group, when the whole suite ran beside that load. They had no other violation.
Two of them then passed on nine cores, with a longest stall of 53 s. The tests were not changed.

## Simulator

No seed failed, but no commit has passed 100,000.

| Commit | Seeds |
|---|---|
| 84c7156e | 10,000 to 23,999 |
| 41079cb4 | 0 to 3,999 |
| e741e798 | 0 to 5,199 |
| 00320f1b | 0 to 6,399 |

## Fuzzing

After [the second hour](fuzzers-after-fixes.md), the request to change ACLs got a filter. The fuzzer `controller-wire` then passed another hour on 31c9baa1.

## Two pauses in a row

`SupersededChangeTest.refusesADeletionThatWaitedDuringAPause` failed once with `NOT_CONTROLLER` for a topic that nobody had changed during the pause. A newly added test ran before it, and had resumed the
same broker about half a second earlier. The broker then probably dated the request before the first pause, and so before the topic's creation; that is inferred from the log, and requires that its event loop ran fewer than three ticks between them. The refusal is retriable and safe.
The added test now runs last, so the others have their former order, timing and assertions.

## Unconfirmed leads

Independent testers (models) saw these last, without a control run. None has been examined.

- Corrupted GET responses during a `restore` made an intact footer look damaged. In a partition that the snapshot lacked, with `remote.ack.enable` off, the recovery then made that segment a gap.
- When a replay stopped below intact detached segments, `partition recover` named more offsets for `--skip-unreadable` than it then gave up.
- An unanswered tail PUT keeps its buffer until its timeout. With every second PUT unanswered, a broker's direct memory rose from 34 to 241 MB.
- librdkafka's `abort_transaction` failed with `INVALID_TXN_STATE` after a write to a deleted topic. Kafka was not compared.
