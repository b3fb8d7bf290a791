# The cost of a store outage to live traffic

## Problem

While local space remains, a store outage must not move live p99. In one run of `fleet` at 20,000 records/s with 1 MiB segments, p99
was 189 ms during an outage, against 20.7 and 23.0 ms without one, and the three brokers used 4.1 cores instead of 2.9.

## Cause

A CPU profile of one broker during the outage (8,000 records/s, on a loaded machine) had 36% of its samples in `ForkJoinPool-1`, more
than the shard's 23%, and another 31% in the JIT compilers. The pool's stacks were the SDK's PutObject: signing, a new connection, a
part of the body, and the exceptions. Each of the 64 upload slots repeated its own call, at first after 20 ms and later every 1 to
2 s, and the SDK sends each call twice after a reset. In the simulator, a broker with 40 cold readers made 32 to 48 calls per second
for as long as the outage lasted.

Two guesses were wrong:

- **Segments are read and compressed again for each attempt.** They are not: a part is encoded once and kept. The upload threads had
  2% of the samples, and `StoreOutageTest` now asserts that an outage reads no byte from the disk. That assertion failed at first,
  because the scrubber reads local segments at its own rate.
- **Work leaks to the common `ForkJoinPool`.** `ForkJoinPool-1` is the JDK's scheduler of virtual threads, on which the store client
  runs. The JDK has no public interface for another scheduler, so these threads have the live path's priority.

## Decision

Each broker has two circuit breakers, one for reads (consumers, the scrubber and `verify`) and one for writes. After 16 consecutive
failures a breaker passes one call per second, and fails the others at once, without a request. The first success closes it.

| Question | Choice | Reason |
|---|---|---|
| Queue the rejected calls, or fail them | Fail | Every caller already has a backoff, a cancellation and a limit of attempts. A queue would need its own of each |
| One breaker or two | Two | A full or read-only store fails only writes. With one breaker, reads would be rejected, and each successful read would restart the failing writes |
| Wait for a probe's outcome before the next one | No | A probe that hangs for its 15 s timeout would delay the recovery |
| Some objects fail and others do not | A second probe per second, for keys that have not failed yet | The retries of the failing keys would otherwise take nearly all probes |

A rejected call has the reason `NOT_SENT`. It has no effect, so it does not make an upload abandon its key or use up the attempts to
complete a multipart upload.

The first fix, "Send only probes while every upload call fails" (`a57bd4e`), let uploads wait for one of four probes per second. It
left cold reads unlimited, of which a broker has up to 128 in flight. The other alternatives in the table were not built.

## Result

The command is in `measurements-0.1.0.md`. Each round ran the three cases in this order, on `a9fb8ba` with and without the breakers.
Other programs used the disk and 14 of the other CPUs. Cores are sums over the three brokers.

| | p99 in ms | Broker cores | Of these, virtual threads | C2 compiler |
|---|---|---|---|---|
| Breakers, no outage | 29.2, 29.2, 22.0 | 2.93, 3.01, 2.87 | 0.14, 0.14, 0.13 | 0.15, 0.18, 0.17 |
| Breakers, outage | 24.3, 58.6, 24.4 | 2.75, 2.86, 2.80 | 0.09, 0.10, 0.09 | 0.17, 0.16, 0.17 |
| No limit, outage | 107, 144, 231 | 4.06, 4.29, 4.32 | 1.09, 1.18, 1.22 | 0.49, 0.62, 0.61 |

The 58.6 ms held in both 10 s windows, without extra CPU time. Another program's use of the shared disk would explain it, but that
was not recorded. The gate of `a57bd4e` was not timed, and neither was an outage with cold readers.
