package io.tierlog.storage;

/** One producer of a partition. A value that is unknown or does not apply is -1. */
public record ProducerSummary(
        long producerId, int epoch, int lastSequence, long lastTimestamp, long transactionStartOffset) {}
