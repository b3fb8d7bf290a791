package io.tierlog.metadata;

/** The metadata of one partition. An unchanged part keeps its object identity from one image to the next. */
public record Partition(PartitionState state, RemoteLog remoteLog) {}
