# Memory of fetch responses

**Problem.** In 0.1.0 a commit woke every waiting fetch, and each copied the new batches into its own buffer. The response limit was
chosen when the fetch arrived, before any of them held memory, and the first batch was always exempt. 500 fetches that waited for
16 MB, or 250 consumers and one record of 16 MB, ended the leader with `OutOfDirectMemoryError`.

**Decision.** A buffer is reserved from one pool of the process before it is filled, and its last release returns the reservation.
Fetches of the same offset get slices of one buffer. The options below were compared by reasoning, not measured.

| Option | Outcome |
|---|---|
| Send from the tail cache, without a copy | Rejected: a slow socket would pin the cache, which is also the write buffer |
| Reserve `max_bytes` when the fetch arrives | Rejected: 2,000 idle consumers would reserve 32 GB |
| A cache that owns the shared buffers until the next tick | Rejected: at 1 GB/s a single consumer would hold 100 MB that is already written. The map holds no reference count instead, and retains a buffer only if another response still does |
| Share every buffer | Only from 4 KiB: the response writer copies smaller ones anyway, and live consumers rarely ask for the same small range long enough |
| One pool, first fit | Rejected: 1 MB batches starve a 16 MB one, and stalled sockets block live consumers |
| Two pools, each first in first out | Chosen. A quarter serves only responses of up to 64 KiB. A response takes at most a quarter of what is available, so waiting is left to batches that are large by themselves |

- A fetch waits for memory only while it has no records, so waiting cannot deadlock.
- A request for memory belongs to a partition and an offset, not to a fetch. It keeps its position in the queue across a client's
  fetches, and 250 consumers are one request.
- A cold result is charged in full when a response takes it, because its buffer stays allocated even if only a prefix is sent.
- The simulated consumer dropped the responses of closed connections without releasing them. That was harmless with garbage-collected
  buffers, and is a leak once a release returns a reservation; it now releases them where a socket would.

**Cost.** Allocating, filling, copying and releasing a 2 KiB buffer took 168 to 230 ns of CPU time without the reservation and 216 to 350 ns
with it (one thread, five alternating runs, on a shared machine at load 60). It is paid once per partition and response, not per record.
