package io.tierlog.metadata;

/** A {@code compression.type} other than {@code producer}: Kafka's id of the codec, and its level if it has any. */
public record CompressionConfig(int codecId, int level) {}
