# The transport between nodes

## Problem

Every replicated byte crosses this transport twice, in frames from about 100 bytes to many megabytes. Netty's
`LengthFieldBasedFrameDecoder` cumulates a large frame by growing and copying a buffer, and a listener serves several shards.

## Design

- A frame within one 32 KiB read is a slice of the read buffer; 32 KiB is the largest size in the allocator's thread cache. A longer
  frame gets one buffer of its exact size, and the socket is read straight into it, so at most the first 32 KiB are copied.
- The same mechanism reads exactly the 12-byte handshake. No frame is read before the channel has moved to its service's event loop.
- The length and the frame are two buffers in one `writev`. The sender's buffer is not copied.
- Netty 4.2 runs tasks for up to a second before it polls the sockets again. The loops use 1 ms.
- Netty resolves host names on the event loop by default. Lookups run on a worker instead.

## Measurements

Temurin 25, epoll, loopback, a virtual machine with a load average of 12 to 17 on 32 cores. An echo with one frame in flight and both
ends pinned to one core, alternating with a blocking `SocketChannel` echo as the floor. CPU time of one end for one receive and one
send, in five runs (the first includes JIT warm-up):

| Frame | Transport | Blocking socket | Heap allocation |
|---|---|---|---|
| 100 bytes | 12.0 to 16.4 µs | 8.2 to 10.0 µs | 40 bytes |
| 1 MiB | 284 to 388 µs | 166 to 229 µs | under 10 bytes |

`strace -c` over 10,000 small frames counted 10,000 `writev`, 10,002 `recvfrom` and 10,109 `epoll_pwait2`. Without pinning, the small
frame cost 44 to 80 µs, so waking another core appears to cost more than the transport does, and fewer frames is the gain to look for.
The cause of the gap for 1 MiB frames was not investigated. The cumulating decoder was not measured.

Timers of 0.2, 1.5 and 12.3 ms fired a median of 0.15, 0.21 and 0.25 ms late, with a p99 of 1.4 to 2.7 ms on that loaded machine.
