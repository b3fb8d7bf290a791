# Without a leader, a reader's latest offset omitted committed records

- **Found by** an independent tester (a model) of the clients.
- **How it showed.** While a partition had no leader, or only a read-only one, a reader answered with the uploaded end. `consume` ended there with exit code 0, and Spark and Sarama discarded a higher position.
- **Cause.** Readers were to answer everything while all brokers are down, so they gave an answer that they could not prove. A map of their earlier answers kept it from decreasing on one reader, but not below an answer of a broker or of another reader.
- **Fix.** A reader follows the brokers' rule: without a proof, the latest offset, the maximum timestamp and a time without an uploaded match get `OFFSET_NOT_AVAILABLE`. The only proof without a leader is `fullyUploaded`. The map, its pruning timer and the special error for times are removed.
  `consume` prints what is readable and exits with 1 unless its range ends within that, also on a broker below the minimum ISR size, where it only warned.
- **Rejected.** The committed offset in the metadata is a lower bound, so it only shortens the omission. Setting `fullyUploaded` for every idle partition would prove most ends, but the next write would then need the controllers.
- **Not attempted.** With `remote.ack.enable`, sealed tail streams bound the acknowledged records. The controller would have to seal the streams of dead brokers without an election, and `read_uncommitted` may have seen more.
- **Tests.** `ReaderTest.refusesTheQueriesThatDependOnTheEndWhileThePartitionHasNoLeader` failed without the fix, and replaces two tests of the old answers. `ReaderClientsTest` now flushes as a full stop does before it kills the brokers.
- **Cost.** Availability: after a crash of all replicas, Spark and Sarama cannot start on a reader, even if every record is uploaded. Clients that do not ask for the latest offset read as before.
