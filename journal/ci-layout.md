# CI runs its stages concurrently, and the system tests from one queue

**Problem.** CI took 35 minutes on 32 cores, in four consecutive Maven runs, and refused three of five submissions. A history test had "ten cores" only as a fork count, and
[starved](history-check-on-few-cores.md) beside others. The target was 15 minutes, with no change of a fault test's limit, timing, workload or seed.

**Decision.** [The manual](../docs/testing.md#ci) has the layout. Work with timeouts gets CPUs of its own or is admitted by the measured load. Work without timeouts (seeds, the model,
the formatter) runs with `SCHED_IDLE`, also on the history tests' CPUs, of which those use five in eight.

## Measured

One run on 32 cores of a Xeon virtual machine, with about two cores of other load. It had three failed system test classes, three failed seeds and two failed unit tests, and precedes the last two rows of the next table.

| Stage | Wall, s | CPU, s |
|---|---|---|
| Tools | 13 | 46 |
| Formatter | 15 | 65 |
| Model | 105 | 412 |
| Simulator, 3,180 seeds | 628 | 3,781 |
| Unit tests with Error Prone, up to the failure that skipped six modules | 529 | 790 |
| System tests: 36 s to compile, 70 s for the archive, 954 s for 163 jobs | 1,059 | 22,244 |
| Of these, ten history runs, three at a time | 451 | 6,127 |
| Total | 1,075 | 27,338 |

The longest stall in a history was 40 s, of the 90 s allowed. From minute 14 on, where it was sampled, 23 to 26 cores were busy until the queue ran out.

**The limit.** The CPU time alone is 14.2 minutes on 32 cores, and the skipped unit tests add to it. So no schedule reaches 15 minutes; the tests must use less CPU time. A cluster of seven JVMs
needs 18 CPU s to start, and the system tests start about 260. Sharing clusters within a class, and one controller where the quorum is not the subject, are what remains.

| Change | Effect by itself |
|---|---|
| A class data archive, from the classes that `tierlog demo` loads | A cluster's start takes 19 CPU s instead of 32 to 37 |
| Only C1 in the test JVMs, except the history tests | Their own CPU time halves: 11, 19, 50 and 13 s became 6, 10, 29 and 7 s, in one pair of runs of four classes |
| Only C1 in Maven | Not measured by itself. With C2, the compilation with Error Prone took 480 CPU s |
| `scripts/test` runs one cluster, 20 seeds per core, and the simulator's classes concurrently | 28 CPU minutes became 22, on two cores that other work also used. It was not timed on two idle cores |
| The first history tests do not wait for the archive | Not measured; at most 70 s |
| The unit tests have four CPUs of their own | Not measured. On eight CPUs beside five clusters they got 1.5, because each node has an autogroup and all of Maven has one |

## Rejected

- **Surefire's forks** for the system tests. They cannot be pinned, ordered or admitted by load.
- **`-XX:+AOTClassLinking`** in the archive: 2.8 CPU s for a broker's start against 2.6. **Higher compilation thresholds and one compiler thread:** 2.5.
- **Only C1 for the unit tests.** It saved 25% of the CPU time of four modules, but `ConsumerProtocolTest.matchesDeepestAcceptedExpressionOnHalfOfDefaultStack` overflowed its stack. The parallel collector saved nothing, there or in the simulator.
- **Starting a class while 15% of the CPU time is idle**, instead of 25%. In its one run, beside other work, a leader was demoted for its pauses, which failed `ConsumerFanOutTest`. That test now has two brokers, of which neither can be demoted.
- **Commands in the test's JVM.** Not built: tests would no longer cover a command's process, its exit code and its streams.

## Wrong guesses

- The system tests were expected to need four cores each. On average they use under two, and all passed on 20 cores at a load average of 100 to 260, in 47 minutes.
- The runner's first version ran every JUnit class, also the generators of stored data sets.

## Expected failures

Thirteen passed on either outcome. Two were fixed, and nine now force their race with a lock, a pause or a store rule, or run without threads. Two cannot, and assert their promise in eight rounds:
any change of a connection ends librdkafka's hang, and a resumed broker can fail a request for another reason.

Pausing the store until all segments had closed did not make `SlowStoreTest` fail reliably: two or three of nine uploads ended in time. The proxy shares its rate in fragments of up to 256 KB, which was half of a segment.
With segments of 4 MB, each had between 1.9 and 2.3 MB at half time.
