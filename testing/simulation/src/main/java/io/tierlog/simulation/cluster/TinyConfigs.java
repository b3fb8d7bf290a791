package io.tierlog.simulation.cluster;

import io.tierlog.common.Endpoint;
import io.tierlog.controller.ControllerConfig;
import io.tierlog.coordinator.CoordinatorConfig;
import io.tierlog.coordinator.log.GroupCheckpointer;
import io.tierlog.coordinator.membership.GroupConfig;
import io.tierlog.metadata.placement.MoveConfig;
import io.tierlog.storage.SegmentFileConfig;
import io.tierlog.storage.SpareFileConfig;
import io.tierlog.storage.StorageConfig;
import io.tierlog.storage.WalConfig;
import io.tierlog.tiering.TieringConfig;
import io.tierlog.tiering.compaction.CompactorConfig;
import io.tierlog.tiering.read.ColdReadConfig;
import io.tierlog.tiering.scrub.ScrubConfig;
import io.tierlog.tiering.upload.UploadConfig;
import java.nio.file.Path;
import java.time.Duration;
import java.util.OptionalLong;

/** The configurations of simulated nodes. */
public final class TinyConfigs {
    private TinyConfigs() {}

    /** Returns tiny sizes, with which a simulation reaches every limit after a few small batches. */
    public static StorageConfig createStorageConfig(Path directory, int shardCount, Duration producerExpiration) {
        return new StorageConfig(
                directory,
                shardCount,
                new WalConfig(
                        /* tailCacheBytes= */ 64 << 10,
                        /* fileBytes= */ 32 << 10,
                        /* checkpointBytes= */ 128 << 10,
                        /* checkpointInterval= */ Duration.ofSeconds(10),
                        /* bypassBytes= */ 2 << 10),
                new SegmentFileConfig(
                        /* ioBufferBytes= */ 8 << 10,
                        /* indexIntervalBytes= */ 512,
                        /* maxOpenFiles= */ 4,
                        /* flushDelay= */ Duration.ofSeconds(2)),
                new SpareFileConfig(
                        /* minFileBytes= */ 1 << 10,
                        /* maxBytes= */ 256 << 10,
                        /* expiration= */ Duration.ofSeconds(10)),
                producerExpiration,
                /* producerStateBytes= */ 4 << 20);
    }

    /**
     * Returns sizes of a few KiB, with which short simulations reach every limit. The store must accept parts of {@link
     * UploadConfig#partBytes}.
     */
    public static TieringConfig createTieringConfig(
            Path dataDirectory, OptionalLong localCapacityBytes, long uploadMemoryBytes, ScrubConfig scrub) {
        return new TieringConfig(
                dataDirectory,
                localCapacityBytes,
                /* chunkBytes= */ 512,
                new UploadConfig(
                        /* partBytes= */ 2048, uploadMemoryBytes, /* recentEntryCount= */ 2, /* pageEntryCount= */ 12),
                new ColdReadConfig(
                        /* maxRangeBytes= */ 2048,
                        /* resultMemoryBytes= */ 32 << 10,
                        /* downloadMemoryBytes= */ 16 << 10,
                        /* chunkCacheBytes= */ 32 << 10,
                        /* indexCacheBytes= */ 8 << 10,
                        /* maxReadAheadBytes= */ 8 << 10),
                scrub,
                new CompactorConfig(/* memoryBytes= */ 2 << 10, /* passInterval= */ Duration.ofMillis(500)));
    }

    /** Returns settings with which a short simulation has fragmented entries and checkpoints of several entries. */
    public static CoordinatorConfig createCoordinatorConfig() {
        return new CoordinatorConfig(
                GroupConfig.createDefault(Duration.ofDays(400)),
                new GroupCheckpointer.Policy(4 << 10, Duration.ofMinutes(1), 4),
                256,
                1_000,
                192 << 20);
    }

    public static final MoveConfig DEFAULT_MOVES =
            new MoveConfig(true, Duration.ofMinutes(15), MoveConfig.DEFAULT_SETTLE_TIME);

    /** Returns the default timeouts with tiny sizes, so that a simulation reaches every limit. */
    public static ControllerConfig createControllerConfig(
            Endpoint listenAddress, Duration deletionDelay, boolean remoteAckDefault, MoveConfig moves) {
        return ControllerConfig.createWithSizes(listenAddress, 8, 4096, 512, deletionDelay, remoteAckDefault, moves);
    }
}
