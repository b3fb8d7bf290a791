package io.tierlog.server.network;

/** The sizes of one Produce request, as its batch headers declare them. */
public record BatchSummary(long recordCount, int largestBatchBytes, int largestBatchRecordCount) {}
