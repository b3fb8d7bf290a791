# Stalled followers

**Problem.** A commit waits for every ISR member, and a follower left the ISR only after 500 ms. A [demotion](demotion.md) needs 2.5 s and one lasting outlier. A pause of 200 ms
that moved among six brokers every 4 s therefore raised p99 from 20 to 171 ms. The paused leader alone delays about 0.6% of the records by over 50 ms; as a follower, the broker delays twice as many.

The commit rule is unchanged: the high watermark waits for a follower until the metadata log has its removal. So the work is to decide that early, and to make the change cheap.

## Designs

| Design | Detection | Metadata |
|---|---|---|
| A | Each partition waits for its own timeout | A request and a full state record per partition |
| B | The first partition that reaches the timeout marks the follower for its shard. All recently written partitions remove it at once, and the others at their next write | As A |
| **C** | As B | One request and one record per shard and follower. Admissions are collected for a tick |

A is the commit "Remove a stalled follower from each ISR separately", which "Return to one ISR record for each shard and follower" removes. B is C with its batching switched off.

**In the simulator**, which has no CPU costs: three brokers, 18 partitions with about 20 batches/s each, and a pause of 200 ms every 4 s on each broker in turn. The ranges are of three seeds.
Commit times exclude the partitions of a paused leader.

| | Commit p99, ms | Longest, ms | Commits over 10 ms | Log entries per pause | Time with two ISR members |
|---|---|---|---|---|---|
| Before | 141 to 172 | 202 | 2.7 to 3.1% | 0 | 0 |
| A | 17 to 20 | 29 | 1.5 to 1.6% | 11 to 13 | 2.6 to 3.0% |
| B | 5 | 25 | 0.5 to 0.6% | 9 to 11 | 3.5 to 3.9% |
| C | 4 to 6 | 22 | 0.5 to 0.8% | 7 to 9 | 3.6 to 3.9% |

The pauses alone keep a third copy from 3.3% of the partitions' time. With A every partition pays the timeout again, and a producer's request waits for the last of its partitions.

**At 100,000 partitions on 150 brokers** with eight shards, one broker follows 1,333 partitions of two leaders. The table has their removal, as CPU time of one thread with the production codecs and decisions, in five warm runs. It omits the network and Raft.

| | Requests | Records | Log entry | Delta for each broker | Controller | Each broker | First use: controller, broker |
|---|---|---|---|---|---|---|---|
| A, B | 1,333 | 1,333 | 140 KB | 7.4 to 7.8 KB | 23 to 31 ms | 5.3 to 6.7 ms | 113 ms, 121 ms |
| C | 16 | 16 | 34 KB | 5.8 KB | 6.5 to 8.6 ms | 3.2 to 3.9 ms | 45 ms, 2 ms (after the row above) |

C's record keeps the ISR at its minimum size or above. A restore counts at most that many copies and trusts no ISR, so the record causes no increment in the bucket; A and B cause one a second.

**Not built: a flag for the pair**, from which every reader derives the ISR. It would make the record and its application constant. But each election, each status and each check of a stop would have to apply it,
and one that did not could elect a log without committed records. C's record lists its partitions, so the image has ordinary states, and a partition epoch still proves a proposal's outcome.

## `moving-pause` on a quiet machine

One run of 48 s each, before a follower's own lags were limited to doubling its timeout. The two builds differ by other changes too.

| | p99 per 10 s, ms | Replication stage, p50 / p99, ms | Controllers, CPU-s/GB |
|---|---|---|---|
| Before | 152, 162, 179, 172, 171 | 2.2 / 14 | 14.7 |
| C | 64, 36, 59, 40, 37 | 3.4 / 7.7 | 13.3 |

**Two of five intervals miss 50 ms.** The third has three pauses instead of two, so the paused leaders alone delay about 0.8% of its records. The first has the first use of the new request and record.
Neither explanation was tested. The higher median of the replication stage fits the [longer commit intervals](cpu-per-record.md) of that build. A and B ran on real processes only on an overloaded machine, where no latency could be compared.

## No storm of changes

A lag counts only while the leader and another follower are ahead, and in checks of the leader's own loop, so neither a slow leader nor a load that delays both followers removes one.

- **Wrong guess: that a timeout of twice the lag of every tenth tick suffices.** Six brokers, their controllers, the store and the generator shared 8 CPUs of a machine at load 100. Scheduling delays have a long tail, and the
  shards found 149 stalls in 50 s, where the 12 injected pauses explain 24. The timeout now follows every twentieth tick, and doubles after a stall that ends within four timeouts. At load 90, and three quarters of the rate, that gave 57 stalls,
  and partitions had two members for 1.7% of the time. At load 180 it was 34 stalls and 0.9%.
- In the simulator, with random pauses of 8 ms on all brokers, one partition had 4 to 10 ISR changes a minute, against 48 to 63 with a fixed timeout of 12 ms (12 seeds each).
- **Wrong guess: that one timeout per shard suffices.** It also adapted to one follower with frequent stalls, which is the machine to avoid. With WAL stalls of 30 ms, five times a second on one follower, 4 to 15 of 600 intervals of 50 ms
  ended with an uncommitted earlier record. A follower's own lags now at most double its timeout, which gave 0 or 1, for 19 to 25 ISR changes in 30 s instead of 6 to 10. With pauses on all brokers there were still 2 to 8 a minute.
- Admissions that were sent at once gave many records of one partition, because each partition catches up at another time.
- With that rule and no fault, the same six brokers at load 120 had 70 stalls in a minute, and 28 removals a second. Partitions had two members for 1.7% of the time and at most 3.2 s at once, and all ISRs were complete at the end.
- A budget of 1,000 removals per second bounds the rest. A shard may overdraw it within one stall, since a partial removal helps no producer.

## What it replaces

A leader used to end the subscription of a follower that someone else had removed, because that follower may have withdrawn and truncated its log; one removed for lag was protected only by its rejoin delay.
Now no follower joins before it has answered a probe that follows the last change of the partition. The model gains the proposal that replaces one follower by the other.

Demotion stays: only it moves leaderships, and the timeout adapts to a constant delay. The lag limit of 500 ms stays for ISRs at their minimum, for idle partitions and for an exhausted budget.

## History check

Three runs of `MOVING_PAUSES_AND_KILL` and `MOVING_PAUSES_AND_ERASE`, each with three kills, three erased disks and 96 pauses on four brokers, showed no violation. The machine was overloaded, so the timeouts were high.
In the second run the leaders logged removals in only 17 different seconds, those of the kills included. The pauses then grew from 200 to 400 ms, and the third run had removals in 44.
