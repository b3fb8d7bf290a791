# Replica placement

**Problem.** With random placement, each of 45 brokers replicates with all others: pulls carry few partitions, and many broker
triples share data. Fixed groups of three have the opposite fault: two brokers take the whole load of a failed one.

**Choice.** Brokers form a ring on which racks alternate, and a partition's replicas are at most 5 positions apart. A greedy choice
orders the candidates by rack, distance, the topic's load and the cluster's load. The load of a follower includes the partitions that
it already follows for the same leader, which spreads a failover over all peers. Counting the existing partitions, in place of a
random start, balances many small topics too. The two alternatives above were rejected by reasoning, not measured.

Results on 45 brokers with 3,000 partitions and 3 replicas (the cases of `PlacementTest`); every broker leads 66 or 67:

| Racks | Topics | Replicas per broker | Peers | Most partitions that one peer takes from broker 1 |
|---|---|---|---|---|
| 3 | 1 | 198 to 201 | 8 | 9 |
| 3 | 250 | 198 to 202 | 8 | 9 |
| 3 | 3,000 | 199 to 201 | 8 | 9 |
| 5 | 1 | 198 to 202 | 8 | 9 |
| 1 | 1 | 198 to 202 | 10 | 8 |

Deciding on 3,000 partitions took 271, 152, 31 and 103 ms in the first four rounds of one JVM, and fencing one broker 6 to 70 ms
(shared AMD EPYC machine at load 23). The snapshot of one such topic, without remote segments, has 219 KB.

**Limits.** Rack diversity outranks the distance, so very unequal racks give more peers. A new broker shifts the ring, and partitions
created afterwards add peers until the old ones are reassigned.

## Groups of three

The ring above was chosen without a measurement, and that was a wrong guess. Twelve brokers on separate machines with 8 CPUs carried 33 MB/s each,
with explicit assignments in alternation; p50 / p99 in ms over 30 s. One machine's host withheld 0.7 to 1 CPU throughout.

| Placement | Peers | First run | Second run | One broker killed and one demoted | Most MB/s that a broker then led |
|---|---|---|---|---|---|
| Ring | 8 | 19.2 / 44 (the slow machine was demoted) | 20.6 / 165 | | |
| Groups of six | 4 | 21.0 / 140 | 17.0 / 122 | 18.4 / 81 | 53 |
| Groups of three | 2 | 17.2 / 80 | 15.8 / 100 | 21.2 / 79 | 63 |

Groups of three are now preferred, and the ring serves brokers outside a group. The price is that two brokers each lead half of a failed one's partitions;
they store those already. The groups are derived from the partitions that brokers share. Deriving them from broker ids would regroup a whole rack when
one broker is replaced under another id.
