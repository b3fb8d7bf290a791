# Controllers with empty or old disks

**Problem.** Raft assumes that a voter remembers its log and its vote. Ratis does not check this. In
`RatisConsensusLogTest.losesEntriesOfOldCopyWithoutVoteGate`, members 1 and 2 commit ten entries, 1 stops, 2 returns with an old copy
of its disk, and 2 and 3 elect a leader that lacks the entries.

**Rules.** A peer id belongs to one directory, so an empty log never votes under an old id. And after each start, a member answers
no Raft RPC until enough others have reported to intersect every majority that it was part of. It then votes only above the highest
reported term, and for a log as new as the newest reported one.

## Where the gate lives

| Option | Result |
|---|---|
| A gRPC interceptor, with Ratis's election pause | Rejected after reading Ratis 3.3.0. An interceptor sees only incoming votes. A paused member that times out becomes a candidate with no election thread, and resuming starts none, so three paused members would wait forever. |
| Gate before Ratis starts | Rejected. A member must report its log while it is gated, and one that is behind must receive entries before it may vote. |
| Wrap Ratis's gRPC transport | Rejected: its log appender casts the transport to the concrete class. |
| Implement `RaftServerRpc` on the node's `Network` | Chosen. One class sees both directions, checks the destination's peer id and the cluster, and lets a candidate adopt the reported term through an ordinary rejection. The node has one transport to secure, and no gRPC server. |

The price is Ratis's synchronous log appender, whose heartbeats wait behind a follower's sync. The controller has one entry in flight
anyway. With three JVMs on a shared 32-core machine at load 15 to 35, one request took 11 to 17 ms at p50 and 41 to 52 ms at p99, and
20,000 queued requests were answered at 13,000 to 21,000 a second (two runs). The next commit came 570 and 620 ms after SIGKILL of the
leader, 750 and 820 ms after SIGSTOP, and 280 and 300 ms after SIGTERM.

## Consequences

- Because the destination id is checked, an erased member is replaced in one joint-consensus change. Removing it first and adding
  it later would leave a quorum of two after a crash in between.
- Initial members must know each other's peer ids without communication, so these are fixed (`1-initial`). A member that is erased
  and formatted again is then the oldest possible copy, and the gate covers it.
- An erased member's report counts, as an empty log: waiting for it could recover nothing.
- Ratis never lowers a follower's match index within a term, so an old copy with a divergent tail would not catch up. When a
  follower asks for an index that it has acknowledged, the transport makes the leader step down.
- A torn or damaged log is cut at the damage, which makes it an old copy. If Ratis cannot open it, the member rejoins as empty.
- Ratis acknowledges a snapshot from the leader without syncing it. After a real power loss, a member that had been rebuilt 100 s
  earlier found a file of 0 bytes and had to rejoin as empty. The state machine now syncs the received files in `pause`, which
  Ratis calls before they replace the old snapshot and the log.
- A restore formats one member with the snapshot, and the others join. Formatting three would need three identical copies.
- Removing a running leader showed two wrong assumptions. Ratis closed the member without calling `notifyServerShutdown`, and
  `submitClientRequestAsync` then blocked the controller's event loop. The closing of the state machine now stops the node, and
  entries are submitted from another thread.
- A system test killed the leader right after `controller add`, and the next topic creation timed out. The first guess was an election
  deadlock, and one exists: the old members commit both configuration entries without the new one, and Ratis refuses votes until a member
  has received an append that is not marked as initializing. The receiver now derives that flag from its configuration, and the command
  returns only when every reachable member knows of the commit. But the test still failed in five of seven runs on two loaded CPUs. The
  timestamps showed that the "timeout" came within 350 ms: the broker had sent the request to the killed controller before it saw the
  connection close, and reported the unknown outcome at once. A client's change now follows a read barrier, which is safe to repeat.

**Known limit.** With five voters, a leader that is cut off from the restarted member, and so is not among its three reports, still
counts that member's earlier acknowledgement of an entry that is not committed yet. Three voters are not affected.

## A race in Ratis's elections

Once in two 30-minute fault runs, a candidate failed to rename `raft-meta.tmp`, because the file was gone. Another controller was active
145 ms later. In Ratis 3.3.0, `LeaderElection` synchronizes on a wrapper of the server, not on the server. A candidate can therefore write
its term and vote while it answers another candidate, and both threads use the same temporary file. That explanation comes from the
source; the race was not reproduced.

It has no workaround here, because no unsafe outcome was found. The answer ends the candidacy under the server's lock before it grants
the vote, and becoming the leader takes that lock, so the member's vote for itself elects nobody. If the older of the two writes
remains, the directory is an old copy, which the vote gate covers. Check this lock when upgrading Ratis.

## Leadership checks are log entries

Ratis's linearizable read skips the heartbeat round when the commit index has been confirmed before
(`ReadIndexHeartbeats.addAppendEntriesListener`, read in the source and not reproduced). A replaced leader whose commit index has not
moved would pass it. Rejections and read barriers therefore wait for the commit of an entry, which may be empty.

## When all disks are old

Comparing a broker's (term, index) with the log is not enough: a quorum that was rolled back as a whole elects the same term
again, and its time ticks carry the index past the broker's. Each leadership therefore has a random id, which brokers store with the
position. A newer snapshot in the bucket halts a controller too.
