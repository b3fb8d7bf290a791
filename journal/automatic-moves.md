# Automatic replacement and balance

**Problem.** A dead broker's replicas were never replaced, and a new broker stayed empty, until someone ran a command. That command also planned by
the last hour's uploads: an independent tester (a model) finished a backfill, grew from 3 to 6 brokers, and got two thirds of the active leaders on one broker.

**Choice.** The active controller runs the command's [planner](rebalancing.md) on a worker, and starts ordinary reassignments from its tick. [The manual](../docs/brokers.md#automatic-moves) has the rules.
No plan is stored: the next leadership plans again, and counts the running moves as complete. The only new state is one flag for each partition.

| Question | Choice | Rejected, by reasoning |
|---|---|---|
| Since when is a broker fenced? | Every controller notes the cluster time at which it applied the fencing | A timer of the leadership never expires if the controller changes every few minutes. A stored time needs a format |
| What is a lost rack? | At least two brokers, and more than half of the rack | "Every broker of a rack": a cluster with one broker per rack would never heal, and one survivor would take a whole rack's replicas |
| Whose is an assignment? | A Kafka client's reassignment pins the partition. The commands therefore have their own request, which also defers the controller | Without the flag, the controller and an external balancer undo each other. Through Kafka's API, each drain would pin what it moves |
| A move whose target dies | The target counts as lost after the same delay, and is replaced | Cancellation needs a stored owner of each move |
| Which rate? | The median of five intervals of 5 s, from the committed offsets | The leader balancer's moving average still has a quarter of a backfill 40 s after its end, 70 times the weight of a live partition in the tester's case |
| How fast? | 1% of the ingest per second | A count of moves ignores that the records of a hot partition are the ones that wait for its new epoch |
| Oscillation | Start below 80% of the mean, plan to within 10%, require a gain, and double the required duration with each rebalance | Hysteresis alone follows a load that shifts daily |
| Regrouping | Only the command does it | It can copy half of all replicas, and fills no broker |

A move that removes the leader now elects the target's preferred leader at once, which saves the second epoch.

## Planning time

Thread CPU time for 100,000 partitions with equal rates in three racks, one run each on a shared machine. Building the planner's input adds 30 to 230 ms, and is all
that an evaluation of a balanced cluster costs, every 30 s. The tick itself visits only the brokers and the running moves.

| Plan | Reassignments | With a scan of the group for each move | With a sorted set |
|---|---|---|---|
| Replace one of 150 brokers | 2,000 | 0.06 s | 0.11 s |
| 150 to 151 brokers | 2,037 | 1.0 s | 1.0 s |
| 147 to 150 | 1,804 | 1.3 s | 0.3 s |
| 120 to 150 | 18,400 | 9.5 s | 2.5 s |
| 75 to 150 | 47,500 | 36 s | 8 s |

With log-normal rates (sigma 1.5) no plan takes over 0.8 s, because a few busy partitions suffice. The restoration of rack diversity searched all brokers for every
replica of a cluster with fewer racks than replicas; it now first asks whether any rack is better. A single replica's move still compares the source's partitions with each underused broker.

## Results

The tester's case ends with 6 to 10 of the 48 active leaders on each broker.

Growing from 3 to 6 brokers under 3,000 records/s on 200 partitions, the moves began 26 s after the new brokers served, and took 50 s. The new brokers then stored 1.5 MiB/s and the old ones 1.6, and every record was verified.
After the kill of one of six brokers under the same load, with a delay of 20 s, its 99 partitions had three replicas again after 75 s, also verified.

**Whether the live p99 stays under 50 ms is not known.** Each case ran once, at a load average of 120 to 135 on 32 CPUs. The p99 per 10 s was 25 to 107 ms before the first case's moves and 139 to 356 during them;
in the second case it was over 300 ms before the kill. A repetition of both at 1,200 records/s on four shared CPUs had 203 to 819 ms before any fault or move, and up to 1,475 afterwards. So the rate of 1% per second rests on an estimate: a new epoch that delays a partition for 300 ms then delays 0.3% of the records.

Half of the simulator's seeds have delays of 0.5 and 1 s. Of the first 30 of them with five brokers, 15 made automatic moves. `MoveCheck` compares each one with the brokers' states.
Seeds 0 to 599 passed, and no check had to change.

**Limits.** Reads and disk sizes are not counted. A producer that writes less often than every 10 s counts as idle. The record size is assumed until a partition's first upload.
A move to a broker whose disk stays full is not redirected. An assignment made with 0.2.0 is not pinned.

## A move just before a restore

Simulator seed 1422 ended with a crash, an automatic replacement 0.5 s later, and 5 ms after that the loss of the controllers and of the new replica's disk. The surviving disks reported the move, so the partition had an erased replica and
waited for `partition recover`, as after a manual move. The scenario had taken the partitions that may need a recovery from the snapshot alone. It now also takes the replicas that the surviving disks report.
A first version took those at the time of the loss; an independent reviewer (a model) showed that this would excuse a move that no disk had stored.
So an automatic move can make a recovery necessary although all three earlier replicas survive.
