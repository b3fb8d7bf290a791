package io.tierlog.storage.directory;

import io.tierlog.common.format.CorruptDataException;
import io.tierlog.common.io.Disk;
import io.tierlog.common.io.NodeEnvironment;
import io.tierlog.storage.Quarantine;
import io.tierlog.storage.StorageConfig;
import io.tierlog.storage.log.Checkpoint;
import io.tierlog.storage.log.LogState;
import io.tierlog.storage.log.ShardPaths;
import io.tierlog.storage.wal.WalFiles;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.UUID;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The layout of a broker's data directory. Other entries of its top level belong to other components. Blocking.
 *
 * <pre>
 * storage.metadata
 * wal/WAL_ID-SHARD/          checkpoint, NUMBER.wal
 * logs/TOPIC_ID-PARTITION/   START_OFFSET-FILE_ID.log
 * logs/spare/                ID.spare: files of deleted segments, for reuse
 * quarantine/WAL_ID/         files that recovery could not use
 * </pre>
 */
public final class DataDirectory {
    private static final Logger LOG = LoggerFactory.getLogger(DataDirectory.class);

    private final NodeEnvironment environment;
    private final Disk disk;
    private final StorageConfig config;
    private final Path metadataPath;
    private final Path walRoot;
    private final Path logsDirectory;
    private final Quarantine quarantine;

    public DataDirectory(NodeEnvironment environment, StorageConfig config) {
        this.environment = environment;
        this.disk = environment.disk();
        this.config = config;
        this.metadataPath = config.directory().resolve("storage.metadata");
        this.walRoot = config.directory().resolve("wal");
        this.logsDirectory = config.directory().resolve("logs");
        this.quarantine = new Quarantine(disk, config.directory());
    }

    /** Reads the metadata. Without readable metadata, the directory gets a new id and no logs. */
    public DirectoryMetadata loadMetadata() throws IOException {
        // The previous process may have crashed between a rename and its sync.
        disk.syncDirectory(config.directory());
        DirectoryMetadata metadata;
        try {
            metadata = DirectoryMetadata.decodeFile(disk.readFile(metadataPath), metadataPath);
        } catch (NoSuchFileException | CorruptDataException e) {
            // The directory of the logs is created after the first metadata.
            boolean isDamaged = e instanceof CorruptDataException || disk.exists(logsDirectory);
            if (isDamaged) {
                LOG.error(
                        "The logs in {} are unusable, because their metadata is lost: {}",
                        config.directory(),
                        e.toString());
            }
            metadata = createWals(environment.generateId(), isDamaged, List.of());
        }
        disk.createDirectoriesDurably(logsDirectory);
        return metadata;
    }

    public Quarantine getQuarantine() {
        return quarantine;
    }

    public Path getSpareDirectory() {
        return logsDirectory.resolve("spare");
    }

    public void writeMetadata(DirectoryMetadata metadata) throws IOException {
        disk.replaceFile(metadataPath, metadata.encodeFile());
    }

    public ShardPaths getShardPaths(DirectoryMetadata metadata, int shardIndex) {
        Path walDirectory = walRoot.resolve(HexFormat.of().toHexDigits(metadata.walId()) + "-" + shardIndex);
        return new ShardPaths(walDirectory, logsDirectory, metadata.walId() + shardIndex);
    }

    /**
     * Distributes the logs of {@code checkpoints}, whose segment files are synced, over new, empty WALs with the configured
     * layout. The replacement of the metadata file switches to them atomically.
     */
    public DirectoryMetadata createWals(UUID directoryId, boolean isDamaged, List<Checkpoint> checkpoints)
            throws IOException {
        DirectoryMetadata metadata = new DirectoryMetadata(
                directoryId,
                isDamaged,
                environment.random().nextLong(),
                config.shardCount(),
                config.wal().tailCacheBytes(),
                config.wal().fileBytes());
        long nextFileId =
                checkpoints.stream().mapToLong(Checkpoint::nextFileId).max().orElse(0);
        for (int shardIndex = 0; shardIndex < config.shardCount(); shardIndex++) {
            SortedMap<Integer, LogState> logs = new TreeMap<>();
            for (LogState state : listLogs(checkpoints)) {
                if (state.getPartitionId().getShardIndex(config.shardCount()) == shardIndex) {
                    logs.put(logs.size(), state);
                }
            }
            Path walDirectory = getShardPaths(metadata, shardIndex).walDirectory();
            disk.createDirectoriesDurably(walRoot);
            disk.createDirectoriesDurably(walDirectory);
            new WalFiles(disk, walDirectory, config.wal().fileBytes()).reserveFiles(0, 0);
            new Checkpoint(0, nextFileId, logs).copyState().writeFile(disk, walDirectory);
        }
        writeMetadata(metadata);
        return metadata;
    }

    /**
     * Removes the files that no log or WAL refers to. After an intact recovery they are left over from deletions and
     * unsynced appends. After damage they may hold the only copy of some records, so they are moved to the quarantine.
     */
    public void removeUnreferencedFiles(DirectoryMetadata metadata, List<Checkpoint> checkpoints) throws IOException {
        Map<String, Set<String>> referencedNames = new HashMap<>();
        for (LogState state : listLogs(checkpoints)) {
            referencedNames.put(state.getPartitionId().toString(), new HashSet<>(state.getFileNames()));
        }
        for (String name : disk.listDirectory(logsDirectory)) {
            if (name.matches("[0-9a-f-]{36}-\\d+")) {
                removeFiles(metadata, logsDirectory.resolve(name), referencedNames.getOrDefault(name, Set.of()));
            }
        }
        String currentPrefix = HexFormat.of().toHexDigits(metadata.walId());
        for (String name : disk.listDirectory(walRoot)) {
            if (name.matches("[0-9a-f]{16}-\\d+") && !name.startsWith(currentPrefix)) {
                removeFiles(metadata, walRoot.resolve(name), Set.of());
            }
        }
    }

    private static List<LogState> listLogs(List<Checkpoint> checkpoints) {
        return checkpoints.stream()
                .flatMap(checkpoint -> checkpoint.logs().values().stream())
                .toList();
    }

    private void removeFiles(DirectoryMetadata metadata, Path directory, Set<String> retainedNames) throws IOException {
        List<String> names = disk.listDirectory(directory);
        List<String> removedNames = names.stream()
                .filter(name -> !retainedNames.contains(name) && isOwnFileName(name))
                .toList();
        if (!metadata.isDamaged()) {
            for (String name : removedNames) {
                disk.delete(directory.resolve(name));
            }
        } else if (!removedNames.isEmpty()) {
            quarantine.addFiles(metadata.walId(), directory, removedNames);
        }
        if (removedNames.size() == names.size() && retainedNames.isEmpty()) {
            disk.delete(directory);
        }
    }

    private static boolean isOwnFileName(String name) {
        return name.matches("\\d{20}-\\d+\\.log|\\d+\\.wal|checkpoint|.*\\.tmp");
    }
}
