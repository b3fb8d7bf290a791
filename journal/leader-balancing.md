# Leader balancing

**Problem.** Separate rules for preference, demotion and load would undo each other, and each move adds an epoch to the metadata for the whole retention.

**Choice.** `LeaderBalancer.chooseMove` decides all three. A broker gives up a partition above 1.3 times the mean load, and regains it only up to 1.1
times, or if that does not raise the higher of the two loads. Load moves have a budget of 60, which refills by one in five minutes.

- Rates come from the committed offsets that the controller already has, and the record size of the last uploaded segment. Reports from brokers
  would be exact, but need a counter on the write path and a longer heartbeat. Reads are not counted.
- Changing the preferred leader instead would overwrite the operator's assignment, and nothing would return when the load falls.

The alternatives were rejected by reasoning. `LeaderBalancerTest` shows that rates which vary by 5% move nothing once the load is balanced. The gain in
latency was not measured.
