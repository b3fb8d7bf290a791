package io.tierlog.storage.producer;

import java.util.List;

/** The stored values of a {@link ProducerTable} other than its batches. */
record SnapshotHeader(DroppedBatches dropped, long lastLogAppendTimeMs, List<AppendTimes.Range> appendTimes) {}
