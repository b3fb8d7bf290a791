# Taking over from a replica of the bucket

**Problem.** `restore` and `partition recover` assume the cluster's own bucket: an object that the metadata lists exists, a stream has no hole below its last 16 keys, and a seal stays.
A replica breaks all three, and keeps changing afterwards. With one committed segment missing, the dry run reported nothing and the recovery timed out.

## Where the difference is handled

| Option | Verdict |
|---|---|
| A replica mode in the sealer, the recovery and the replay | Every rule for missing objects would get a second case, in running nodes |
| The command builds segments from the tail objects itself | No running node would be needed, but it repeats the producer state and the transaction index, and one machine replays the tail of 45 brokers |
| **The command corrects the image; the rest is an ordinary restore and recovery** | The survey is a function of the bucket, so `standby status` and `--dry-run` show exactly the result |

The corrected streams are sealed in the metadata only. Their extents bound the replay, so a late object adds nothing and there is no seal to overwrite.
They have only the extents that continue a partition. With all extents, the recovery would stop at each hole, scan the stream again, and keep it for 180 days, during which every `topic purge` waits.
Instead a stream ends before its first unserved record, and the cluster deletes nothing above an end.

An index lists the whole stream, which proves nothing when keys are missing. Reading all indexes costs a GET for each object, so a run of consecutive keys is read only from both ends up to a complete index, and those two are subtracted.

## Late deletions

| Option | Verdict |
|---|---|
| Prove that replication has stopped | Possible only with the old bucket: fence it, and wait until both surveys agree. **Used when it answers** |
| A key prefix for the promoted cluster | Its own keys already have the generation. The inherited ones are the problem |
| Read inherited objects by version id, or deny replicated deletions by a bucket policy | Specific to one store |
| The first site deletes only what it sees recorded in the replica | Provable, but it ties the first site to the second |
| Copy everything | 20 PB |
| **Copy what the old site deletes by itself, except for age** | Compacted and size-limited topics, offsets, uncommitted segments and recent pages. What remains is the known issue `unfenced-site-deletions` |

A deletion can also arrive before its successor, which no reader of the replica can repair. In 90 simulated takeovers with delays of 1, 8 and 30 s and a checkpoint every few seconds, 5 lost a group's offset altogether.
`bucket.replication.lag.ms` delays every deletion. It is 0 by default, because a cluster cannot tell that its bucket is replicated, and the delay costs storage and postpones purges.
Keeping the previous checkpoint would protect the offsets by default; it was not built.

## The fence

A claim in the old bucket is replicated too, and halts any cluster below it. So the promotion skips to three generations above the replica's, and the fence claims the next one.
The claim alone halts only controllers: brokers keep serving without them. The fence therefore also seals the streams, and a broker stops when its controller reports a claim.

## Torn transactions

An exact answer needs each transaction's partitions, which only the coordinator's log has, and that is cut at another moment. A participant count in each marker would give it, but changes the data path.
The report is a superset by time instead.

## Faults found

- The simulator, in 1 of its first 12 takeovers: a transaction that was open at the gap was committed above it by its coordinator, and was not reported.
- The simulator, in 2 of 90: only the last manifest page was examined, and a segment of the page before it was missing.
- The simulator: a compacted batch that overlaps a gap also has records outside it, which the export printed.
- An independent tester (a model), by reading: a segment in place of a missing compacted object could precede another compacted object, which had dropped its abort marker. And a missing segment can be older than the lag plus `segment.ms`, so its torn transactions were not reported.
- The export read one section at a time, and had printed a sixth of 32,000 records after 10 minutes. It now reads ahead.

## Measurement

One run: 3,000 partitions, 12 minutes of 1,500 records/s, about 100,000 tail objects. Three brokers, three controllers and the embedded store behind 30 ms shared six CPUs of a machine with a load average of 70 to 90.
The replica was built after the kill, from each object's time plus a random delay of up to 30 s.

| Phase | Seconds |
|---|---|
| First survey, mostly the listing of the streams | 21 |
| Probe for a running controller; the fence's refused connection | 10 |
| Second survey, which finds no change | 14 |
| Copy of 2 MB, and the restore | 2 |
| Start of the nodes | 35 |
| Recovery | 53 |
| **Until every partition accepted writes** | **135** |
| Search for torn transactions | 10 |

A port conflict ended the command after the restore; the table adds the repeated command, and omits the pause between both.
Of 1,080,000 acknowledged records, 32,415 were lost, exactly those at the reported offsets, and all others were read. The oldest was from 29.2 s before the kill; the report's bound was 30.7 s. The group resumed 32 s before its last commit.

**Limits at full size.** The survey lists every segment key, as a restore does: 75,000 pages for 180 days, or about two minutes at 64 concurrent calls of 100 ms, and it runs at least twice. That was not measured.
