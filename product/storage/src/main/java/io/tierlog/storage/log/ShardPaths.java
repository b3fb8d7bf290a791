package io.tierlog.storage.log;

import java.nio.file.Path;

/**
 * Where one shard's files are.
 *
 * @param walDirectory holds the shard's WAL files and checkpoint
 * @param logsDirectory holds one directory per partition, of all shards
 * @param salt the random value in the checksums of this WAL's frames
 */
public record ShardPaths(Path walDirectory, Path logsDirectory, long salt) {}
