# The audit log

No log of 0.1.0 named the user who deleted a topic.

| Option | Outcome |
|---|---|
| Node log files | Rejected: they rotate, and are lost with their node |
| An internal topic | Rejected: the event and the change commit separately, and `partition recover` runs exactly when partitions cannot be written |
| Only the metadata image | Rejected: it must be bounded, so it would drop events |
| The metadata log, with older events moved to objects | Chosen |

A broker wraps a client's request with its principal and address. The controller derives the old and new values from the images before and after
its decision, so they are right under concurrent changes, and appends the event to the same entry. Snapshots carry recent events through a restore.

An object is written for 256 events or more, at most every 30 s unless there is a backlog. Its key determines its contents, so a late PUT is harmless. Objects can
overlap after a failover, and the reader skips what it has seen by generation and sequence. An object never spans two generations: after a restore it
would sort before later objects of the old generation, which the reader would then skip.

Changes of the controller quorum do not pass through the metadata log, and one may remove the leader that would record it. The command
therefore records them afterwards. That is weaker, but its caller holds the cluster secret.
