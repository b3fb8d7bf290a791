# Building and launching from a checkout

## Problem

`./tierlog` must rebuild when the sources change, while nodes of an earlier build keep running and Maven may be running the tests
in the same checkout. Tests must leave no process behind, even when their JVM is killed and a node is paused.

## Decisions

| Question | Rejected | Chosen |
|---|---|---|
| What nodes run from | `target/classes` or `target/*.jar`: a JVM loads classes lazily, so a rebuild breaks it later | One immutable directory per checksum of the sources, compiled from a copy. It costs a full build for each change: 13 s on 32 cores, against 0.8 s for a command without a build |
| Whether sources changed | Modification times, which miss a checkout of an older state | A checksum of names and contents |
| Whether a node runs | The pid file alone: pids are reused, and zombies count as alive | The pid's command line must contain the node's directory. The marker comes first, because the JDK reads only 4,096 bytes of it |
| Clean-up after a killed test | Nodes that poll their parent: a paused node cannot | A detached shell that waits for the end of a pipe from the owner, then runs `cluster stop --kill` |
| Free ports | Lock files: closing any descriptor of the file drops a POSIX lock, and they need a shared directory | Listening on the range's last port, which the kernel releases with the owner |
| `data.directory` | A relative path, which depends on the working directory | An absolute path, rewritten on each start, so that a copied cluster never opens the original's data |

## Flush

`flush` sends a request to each leader and repeats it while leadership moves. The first version gave each round a fixed 15 s, so
that a frozen broker could not hold it up. But each request covers the records committed until then, so under load with more than
15 s of upload lag no round would ever succeed. Rounds now grow to twice the longest one so far.
