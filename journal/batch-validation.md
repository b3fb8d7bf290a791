# Validation of compressed batches

## What is stored

0.1.0 accepted whatever Kafka's Java decoders returned valid records for. They are the most lenient ones: they continue into a second
gzip member, xerial header or zstd frame, and ignore bytes after a gzip member or an LZ4 frame, an LZ4 content size and an LZ4 content
checksum. librdkafka skipped the second gzip member without an error, and a batch that it cannot decode stops it at that offset for good.

Recompressing such batches would cost CPU time and change the producer's bytes, and no stock client sends them, so they are refused.
The frame of each codec is walked before it is decoded. gzip uses `Inflater` directly, because the JDK's stream hides where the member
ended. Stored batches are still read with the lenient decoders, since 0.1.0 may have stored any of these forms.

Two rules come from reading the clients, not from a reproduced failure. librdkafka triples its buffer for a zstd frame of undeclared
size and stops above 100 MB, so only a third of that is always decoded. An LZ4 match at distance 0 is invalid by the format, but the
Java decoder accepts it. Finding one needs a walk over all matches, which raised the validation of a batch of 200 JSON records from
12 to 18 µs to 20 to 26 µs of CPU time on a busy machine. A search for two zero bytes cannot replace it, because record headers contain them.

## Where it runs

A 3 MB request of 50 gzip batches that each expand to 60 MiB occupied its event loop for 10 to 26 s.

- Moving every compressed batch to a worker would add two thread switches to the round trip of ordinary small batches. The compressed
  size does not bound the work either. So a batch is tried on the loop up to 1 MiB of output, and starts again on a worker beyond that.
- A limit per batch leaves requests of many batches, and many pipelined requests. So the loop also counts the work of an iteration,
  for uncompressed batches too, and the rest waits for the next one. Sending that rest to the workers would queue small batches
  behind the large ones.
- A task that the loop submits to itself can run before the next poll of the sockets, so the continuation is a timer.
- Order is kept per connection, which has one batch in validation at a time. A queue per partition would delay its other producers.
- The Snappy decoder holds a whole block on the heap. Batches above 8 MiB therefore share one thread, which bounds that memory to
  one block and keeps them out of the queue of smaller batches.

An uncompressed batch always stays on the loop; it has at most 16 MiB. Timestamp searches already decompress on the threads of cold reads,
and they too decode one large Snappy batch at a time.
