# A delayed KIP-848 join gave a partition two owners

**Found by** an independent tester (a model) of the clients. A Java consumer lost the packets of its join, and joined on a new connection. When the kernel retransmitted the first join,
a second member got a partition that the first had not released, or got none until the first member's rebalance timeout.

**Cause.** Epoch 0 means that the member owns nothing, and heartbeats had no order between connections. A delayed leave, subscription or report of partitions had the same cause.

**Fix.** A member's heartbeats are ordered by the accept times of their connections, like its [commits](delayed-offset-commit.md), also through a reader. One on an older connection closes that connection.
A new coordinator treats the connections from before its load as older.

**Tests.** `DelayedRequestTest.refusesDelayedJoinOrLeave` and `ConnectionOrderTest.refusesJoinOfConnectionThatPrecedesLoad`.

**Cost.** After a change of coordinator, a member that already had a connection to the new one reconnects once.

**Remains.** A join that arrives after its member has left adds the member again, which holds its share of the partitions until the session timeout.
