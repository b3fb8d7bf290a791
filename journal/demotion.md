# Demotion of slow brokers

**Problem.** A commit waits for the slowest ISR member until it lags 500 ms, and each of 45 brokers holds 6.7% of the partitions. So one slow
machine sets the cluster's p99: 50 ms syncs on one of six brokers raised it from 25 ms to over 1 s.

**Options.** Only the last was built.

- Committing on two of three replicas breaks the rule that every ISR member has each acknowledged record.
- A shorter lag limit does nothing for a slow leader, and removes healthy followers under load.
- WAL sync times and event loop delays grow with a broker's own load, so the leader of a hot partition would be demoted, and then its successor.
- Probes of constant size on their own threads describe the machine: a synced 4 KiB write, the peer probe's round trip, and the lateness of a
  25 ms timer. A 200 ms timer can lock to the phase of a pause that repeats each second, and then sees nothing.

The controller compares each probe with the peers' highest value of the last 5 s. The demotion is a field of the registration, so leaders
read it from their image and admit the broker without another decision when an ISR needs it.

**Results.** [measurements-after-0.1.0.md](measurements-after-0.1.0.md#slow-broker) has the nine faults of one verified run. Each broker was demoted once, 2.6 to 3.6 s
after its fault began, and returned 31 s after it ended; a second demotion lasted 30 s longer. That run preceded the change below. One delay
afterwards took 5.3 s to detect, and p99 stayed above 50 ms for 8 s.

**A false demotion.** Six brokers on separate machines with 2 CPUs ran a closed loop for 30 minutes, at 203 MB/s. One was demoted for 30 s with a
round trip of 31 ms, and had 2 ms when it returned. Wrong guess: that saturated links have similar queues. Samples of healthy brokers ranged from 1 to 47 ms,
and five ticks held only three samples. A long round trip is now measured again after 200 ms, and must be eight times the peers', not four.
Two further clusters then demoted nobody, but both runs ended within 13 minutes, when a consumer fell behind the retention of 45 s.
**Thirty minutes without a demotion have not been shown.** The verifier also voided the first run, because 11 records were acknowledged with offset -1,
which is the documented answer to a late retry.

**Busy followers.** A follower that is behind but still reports syncs now has 3 s instead of 0.5 s, since its removal lowers no load.
No follower was removed for lag in those 30 minutes. In the two shorter runs there were 2 and 67 removals; the 67 were one follower's, for 2 s. Their cause was
not determined, and the change was not compared with the old limit.

**Limit.** A machine whose host withholds 0.7 to 2.5 of 8 CPUs is rarely demoted. On one such machine the round trips were mostly 2 to 19 ms, while the
partitions that it held had a p99 above 100 ms. One that lost 3.9 CPUs was demoted. Comparing the CPU time that the host withholds was not tried.
