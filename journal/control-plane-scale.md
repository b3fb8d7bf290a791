# The control plane at 100,000 partitions

The effect of [progress-reports](progress-reports.md) and [metadata-increments](metadata-increments.md). Every figure is one run, with all processes on 6 CPUs of a busy machine and 30 ms of store latency.
The figures of 0.2.0 are from an earlier run of the same scripts, not from alternating runs.

## Three real brokers

| Active partitions | 1,000 | 3,000 | 10,000 | 30,000 |
|---|---|---|---|---|
| A broker without replicas receives, kB/s: 0.2.0 | 152 | 442 | 1,355 | 2,240 |
| Now | 1 | 1 | 1 | 1 |
| The controller's thread, cores: 0.2.0 | 0.07 | 0.10 | 0.24 | 0.39 |
| Now | 0.015 | 0.013 | 0.020 | 0.022 |

No segment was due in these runs. With 29,000 idle partitions of 180 days (a snapshot of 175 MB), the longest acknowledgement of a live topic took:

| Killed | 0.2.0 | Now |
|---|---|---|
| A broker | 4.3 s | 2.2 s |
| A broker and the active controller | 18.5 s | 3.9 s |

## 150 stubs

[Performance](../docs/performance.md#control-plane) has the method and the result. The stubs expire no segment and write no manifest page, and one of them decodes the deltas for all. No run had 150 real brokers.
The same benchmark on the code before these changes, with its partition limit raised, printed no figure within 130 s and was stopped; the cause was not examined.

| A rack and the active controller are lost | Sent to the brokers | New leaders | They may acknowledge |
|---|---|---|---|
| Uncompressed deltas | 1,228 MB | 7.1 s | 8.9 s |
| With gzip | 104 MB | 6.5 s | 8.0 s |

**The target of 5 s is missed.** The new controller's log gives these phases:

| Phase | s | What would shorten it; not tried |
|---|---|---|
| Raft election | 0.8 | |
| Timeout of the brokers without a session | 1.5 | A standby sees their connections close, but does not know whose they were |
| Five entries that change all 100,000 ISRs, one after the other | 4.2 | Each is encoded twice and decoded by three controllers on the same CPUs. One record for a fenced broker, from which each node derives the ISRs, would leave only the new leaders |
| Epoch starts, and the increment | 1.5 | The increment decodes and encodes all those records again |

## The next limits

- Segment uploads are still brokers times partitions: nearly all of the 13.5 MB/s, in about one entry per request. Expiry adds to it. Entries of 50 ms would share their field names and compress.
- The cluster returns 16 partitions a second to their preferred leaders, so a returning rack takes over half an hour.
- A starting broker gets a whole snapshot, about 600 MB with 180 days of history. The partition limit therefore still follows the heap.
