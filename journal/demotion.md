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
The verifier also voided the first run, because 11 records were acknowledged with offset -1,
which is the documented answer to a late retry.

**Its probable cause, and the shortest round trip.** In a closed loop the queue forms on one link, the weakest. Three brokers at 177 MB/s for 95 s showed that: even the shortest of four round trips was
mostly 10 to 18 ms on one broker (at most 25), and at most 10 ms on the others. Nobody was demoted. The probe now reports that minimum, from a request every 200 ms while the broker has traffic. It lowers the
healthy peers' values to 1 to 4 ms at normal load, where single samples had often hidden a slow broker behind the ratio of eight.

Six brokers at 40,000 records/s, with 30 ms of delay on three brokers in turn: the demotions came 3.1, 3.5 and 3.3 s after the start of the fault, against 5.3 s before. The four generators' clocks were not aligned. Each had 4 to 6
consecutive windows of 1 s above 50 ms, of which the first and the last are partial; one had 7, counting two windows that began before the fault. So the target of 5 s is met or missed by under a second.
The floor is the rule's own 2.6 to 3.3 s, the new leaders' first 0.5 s, and the backlog of the hottest partition, which a producer with one request in flight cannot drain at a round trip of 60 ms.
A rule of four ticks would gain 0.5 s, and was rejected because a saturated link already exceeds the threshold for 2 s at a time.

**Thirty minutes of saturation.** Three brokers, their store and a closed `gateway` loop shared 5 CPUs of a machine that also ran other programs, with files on tmpfs: 85 MB/s, verified, with no demotion and no ISR change.
The shards waited for a CPU 69% of the time. That saturates the CPUs only; **with a saturated network or disk, thirty minutes have not been shown.**

`compare --fault network` ran once and failed, because the test machine's kernel has neither `netem` nor `prio`. The delay above came from the network between the machines.

**In the fault tests.** The simulator's `SLOW_BROKER` lasts 3 to 10 s. Of 6,000 seeds in which it was half of all faults, four failed, none through a demotion: two with known causes, and two because eviction on a compacted topic
deleted a late disk's segments inside a gap before they were retained. `CompactedLateDiskTest` fails without that fix. The history check now pauses its broker until `status` shows the demotion, for at most 20 s.

**Busy followers.** A follower that is behind but still reports syncs now has 3 s instead of 0.5 s, since its removal lowers no load.
No follower was removed for lag in those 30 minutes. In the two shorter runs there were 2 and 67 removals; the 67 were one follower's, for 2 s. Their cause was
not determined, and the change was not compared with the old limit.

**Limit.** A machine whose host withholds 0.7 to 2.5 of 8 CPUs is rarely demoted. On one such machine the round trips were mostly 2 to 19 ms, while the
partitions that it held had a p99 above 100 ms. One that lost 3.9 CPUs was demoted.

**Version 0.2.0 on disturbed machines** (b2a9327a). Six brokers on 2 CPUs of separate machines had 40,000 records/s and three faults of each kind, in one verified run. The hosts withheld 0.7 to 1.2 of each machine's 4 CPUs, and
about 80% of all seconds had a p99 above 50 ms. So **the target of 5 s was not shown for any kind**. Each slow broker was demoted once, and no other.

| Fault | Demoted after, s | p99 back at its level before the fault after, s |
|---|---|---|
| 50 ms syncs | 3.3, 3.5, 3.1 | over 14, 8, over 14 |
| A 150 ms pause in every second | 2.4, 3.1, 2.8 | 4, 5, 7 |
| 30 ms of network delay | 8.1; 4.6 and 9.0, which had to wait for the end of the preceding demotion and came 0.5 s after it | 13, 10; the run ended during the third |

The 8.1 s are probably the ratio of eight: healthy brokers reported round trips of up to 4 ms, against the slow one's 32. After a slow disk, one generator recovered within 5 to 6 s in two of three faults, while the other's backlog of 2 to 7 s
drained slowly, as that of a hot partition with one request in flight does.

Demotion by withheld CPU time was [rejected](full-scale.md#what-sets-p99-on-machines-with-8-cpus).
