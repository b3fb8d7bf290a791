# Increments of the metadata log in the bucket

**Problem.** A new leader acknowledges nothing until a restore would find its partition. A new active controller proved that with two whole snapshots, so the loss of a rack stopped writes for 18.5 s
at 29,000 partitions with 180 days of history. [control-plane-scale](control-plane-scale.md) has the measurements.

| Question | Choice | Rejected |
|---|---|---|
| How may one object be damaged? | Two copies of each increment, written in parallel | Each increment repeats its predecessor: a change would wait for two writes in sequence |
| How does a new controller learn what is published? | One listing. An increment's base was published, so it writes the last increment's entries again | A record in the log for each publication: it needs the listing anyway, to notice a rolled-back quorum |
| Where are the entries? | The history that every controller keeps for reconnecting brokers. If it lacks them, two snapshots follow as before | Reading the Raft log, which is compacted independently |
| Where are the keys? | Under their own prefix | Beside the snapshots, which are listed before every write and deletion |
| When is a snapshot written? | When the increments are as large, at most once a minute; or after 500 | By size alone: 600 MB would allow tens of thousands of keys for a new controller to list |
| How is a fork noticed? | The key has the last entry's leadership id | By index, as for snapshots: a log that has passed that index during a store outage would mix two histories in one chain |

A reader of a lagging replica of the bucket needs no order of arrival. It applies an increment only if that continues its image, and loads a newer snapshot when the increments that it needs are deleted.

**What remains.** If listings hang, a pointer that is up to 2 s old replaces the listing. A quorum that has lost only the entries of those seconds is then not noticed by the bucket, although brokers still notice it.
An idle cluster writes one increment an hour, so that the entries of the cluster time never push the published index out of the history.

**Found on the way.** With faster publication, a partition that is added after a restore can have a leader before the simulator's checker first sees it. The checker then took the gap at its start for lost records (seed 1172).
