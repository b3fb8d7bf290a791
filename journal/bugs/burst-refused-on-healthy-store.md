# A burst was refused although the store was healthy

- **Found by** an independent tester (a model) of clients and connectors.
- **How it showed.** Four `kcat` producers each wrote 100 MB. Batches got `KAFKA_STORAGE_ERROR`, and their retries followed later batches, so records were reordered without any fault.
- **Cause.** Writes were refused once 32 MiB of a shard waited for the bucket, which three connections can reach.
- **Fix.** That limit applies only while the broker's current upload has taken more than 2 s. Otherwise the limits of each connection and of the request memory slow the producers down.
- **Test.** `RemoteWriteRefusalTest.acceptsABurstWhileUploadsComplete` failed before the fix.
- **Cost.** Waiting writes can fill the request memory, and then delay writes to topics without `remote.ack.enable`: during a burst, and for the first 5 s of an outage.
