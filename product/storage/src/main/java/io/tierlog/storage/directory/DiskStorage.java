package io.tierlog.storage.directory;

import io.tierlog.common.Metrics;
import io.tierlog.common.format.NewerVersionException;
import io.tierlog.common.io.Disk;
import io.tierlog.common.io.EventLoop;
import io.tierlog.common.io.NodeEnvironment;
import io.tierlog.storage.LocalStorage;
import io.tierlog.storage.LogStore;
import io.tierlog.storage.Quarantine;
import io.tierlog.storage.StorageConfig;
import io.tierlog.storage.log.Checkpoint;
import io.tierlog.storage.log.ShardLogStore;
import io.tierlog.storage.log.ShardPaths;
import io.tierlog.storage.log.ShardRecovery;
import io.tierlog.storage.log.ShardThreads;
import io.tierlog.storage.segment.SegmentIo;
import io.tierlog.storage.segment.SpareFiles;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The data directory of a broker. */
public final class DiskStorage implements LocalStorage {
    private static final Logger LOG = LoggerFactory.getLogger(DiskStorage.class);

    private final DataDirectory directory;
    private final List<ShardLogStore> stores;
    private final SpareFiles spareFiles;
    private volatile DirectoryMetadata metadata;

    private DiskStorage(
            DataDirectory directory, DirectoryMetadata metadata, List<ShardLogStore> stores, SpareFiles spareFiles) {
        this.directory = directory;
        this.spareFiles = spareFiles;
        this.metadata = metadata;
        this.stores = stores;
    }

    /**
     * Recovers the directory, or initializes an empty one. Blocking; called during start-up.
     *
     * @throws IOException if a file is inaccessible, a write fails or the directory has a newer format, but not for damaged data
     */
    public static LocalStorage open(
            NodeEnvironment environment, StorageConfig requestedConfig, List<EventLoop> shardLoops) throws IOException {
        Disk disk = environment.disk();
        disk.createDirectoriesDurably(requestedConfig.directory());
        StorageConfig config = requestedConfig.limitToCapacity(disk.getTotalBytes(requestedConfig.directory()));
        if (shardLoops.size() != config.shardCount()) {
            throw new IllegalArgumentException(
                    "shardCount=%d, but there are %d event loops".formatted(config.shardCount(), shardLoops.size()));
        }
        DataDirectory directory = new DataDirectory(environment, config);
        SpareFiles spareFiles =
                new SpareFiles(environment, config, directory.getSpareDirectory(), shardLoops.getFirst());
        spareFiles.expireExistingFiles();
        SegmentIo segmentIo = SegmentIo.create(environment, config, spareFiles);
        List<ShardThreads> threads = IntStream.range(0, config.shardCount())
                .mapToObj(index -> ShardThreads.create(environment.threads(), shardLoops.get(index), index))
                .toList();
        Function<DirectoryMetadata, List<ShardRecovery.Result>> recoverShards = metadata -> environment
                .threads()
                .runAll(IntStream.range(0, metadata.shardCount())
                        .<Supplier<ShardRecovery.Result>>mapToObj(index -> () -> recoverShard(
                                environment,
                                metadata.applyLayout(config),
                                segmentIo,
                                // A shard of an old layout is never started, so it may use the threads of any shard.
                                threads.get(index % threads.size()),
                                directory.getShardPaths(metadata, index)))
                        .toList());
        long startNanos = environment.clock().getMonotonicNanos();
        DiskStorage storage;
        try {
            storage = recoverDirectory(directory, config, spareFiles, recoverShards);
        } catch (UncheckedIOException e) {
            // Replay treats an I/O error of the medium as damage, so failed writes and syncs pass through it unchecked.
            throw e.getCause() instanceof NewerVersionException newer
                    ? newer
                    : new IOException(e.getMessage(), e.getCause());
        }
        LOG.info(
                "Recovered the local logs: logBytes={}, durationMs={}",
                storage.getLogBytes(),
                (environment.clock().getMonotonicNanos() - startNanos) / 1_000_000);
        storage.stores.forEach(ShardLogStore::start);
        Metrics metrics = environment.metrics();
        metrics.registerGauge("storage_log_bytes", "Bytes of batches in all local logs", storage::getLogBytes);
        metrics.registerGauge(
                "storage_overhead_bytes", "Bytes of WAL files, checkpoints and spare files", storage::getOverheadBytes);
        return storage;
    }

    @Override
    public UUID getDirectoryId() {
        return metadata.directoryId();
    }

    @Override
    public boolean isDamaged() {
        return metadata.isDamaged();
    }

    @Override
    public synchronized void clearDamage() throws IOException {
        if (metadata.isDamaged()) {
            DirectoryMetadata cleared = metadata.withoutDamage();
            directory.writeMetadata(cleared);
            metadata = cleared;
        }
    }

    @Override
    public Quarantine getQuarantine() {
        return directory.getQuarantine();
    }

    @Override
    public LogStore getLogStore(int shardIndex) {
        return stores.get(shardIndex);
    }

    @Override
    public long getLogBytes() {
        return stores.stream().mapToLong(ShardLogStore::getLogBytes).sum();
    }

    @Override
    public long getOverheadBytes() {
        return stores.stream().mapToLong(ShardLogStore::getOverheadBytes).sum() + spareFiles.getSpareBytes();
    }

    @Override
    public long getOverheadGrowthBytes() {
        return stores.stream().mapToLong(ShardLogStore::getOverheadGrowthBytes).sum();
    }

    @Override
    public long getMaxOverheadBytes() {
        return getOverheadBytes() + getOverheadGrowthBytes() + spareFiles.getRemainingBytes();
    }

    /** Intact WALs with the configured layout and the current format continue. Any others are replayed, and then replaced by new ones. */
    private static DiskStorage recoverDirectory(
            DataDirectory directory,
            StorageConfig config,
            SpareFiles spareFiles,
            Function<DirectoryMetadata, List<ShardRecovery.Result>> recoverShards)
            throws IOException {
        DirectoryMetadata metadata = directory.loadMetadata();
        List<ShardRecovery.Result> results = recoverShards.apply(metadata);
        if (hasDamage(results)
                || results.stream().anyMatch(result -> result.store().createsPlainFiles())
                || !metadata.applyLayout(config).equals(config)) {
            List<Checkpoint> checkpoints = new ArrayList<>();
            for (ShardRecovery.Result result : results) {
                checkpoints.add(result.store().syncAndClose());
            }
            // The new WALs are written beside the old ones, perhaps on a nearly full volume.
            spareFiles.deleteInheritedFiles();
            if (!hasDamage(results)) {
                directory.removeUnreferencedFiles(metadata, checkpoints);
            }
            metadata = directory.createWals(
                    metadata.directoryId(), metadata.isDamaged() || hasDamage(results), checkpoints);
            results = recoverShards.apply(metadata);
            if (hasDamage(results)) {
                throw new IOException("Cannot read the files that were just written to " + config.directory());
            }
        }
        List<ShardLogStore> stores =
                results.stream().map(ShardRecovery.Result::store).toList();
        directory.removeUnreferencedFiles(
                metadata, stores.stream().map(ShardLogStore::createCheckpoint).toList());
        return new DiskStorage(directory, metadata, stores, spareFiles);
    }

    private static ShardRecovery.Result recoverShard(
            NodeEnvironment environment,
            StorageConfig config,
            SegmentIo segmentIo,
            ShardThreads threads,
            ShardPaths paths) {
        try {
            ShardRecovery.Result result = ShardRecovery.recoverShard(environment, config, segmentIo, threads, paths);
            if (result.damage() != null) {
                LOG.error("Synced writes may be missing, because in {} {}", paths.walDirectory(), result.damage());
            }
            return result;
        } catch (IOException e) {
            throw new UncheckedIOException(
                    "Cannot recover the logs of %s, which are kept: %s".formatted(paths.walDirectory(), e), e);
        }
    }

    private static boolean hasDamage(List<ShardRecovery.Result> results) {
        return results.stream().anyMatch(result -> result.damage() != null);
    }
}
