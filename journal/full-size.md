# The main job at full size with pipelined tail PUTs

## Questions

1. Is 1.5 GB/s carried on 45 brokers and 3,000 partitions, with the default broker settings and the producer settings of `docs/migration.md`?
2. Is the consumers' median at most that of `remote.ack.enable=false` plus 10 ms?
3. Where does the time go now? What do the tail objects cost, does the upload scheduler limit a healthy store, and is a healthy cluster reported as unhealthy?
4. What does the controller compute and send, now that progress reports have left its log?

One machine cannot answer: the load on the controller and on the store grows with the broker count. The cluster has the shape of [the run of 0.2.0](full-size-0.2.0.md), so that the tables compare.
