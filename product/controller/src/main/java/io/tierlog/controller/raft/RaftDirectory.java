package io.tierlog.controller.raft;

import io.tierlog.common.Endpoint;
import io.tierlog.common.format.BlobFormat;
import io.tierlog.common.format.CorruptDataException;
import io.tierlog.common.format.FeatureLevels;
import io.tierlog.common.io.Disk;
import io.tierlog.metadata.codec.MetadataCodec;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.file.FileVisitResult;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.SimpleFileVisitor;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.List;
import java.util.Objects;
import java.util.OptionalInt;
import java.util.Properties;
import java.util.SortedMap;
import org.apache.ratis.util.FileUtils;
import org.jspecify.annotations.Nullable;

/** The files of one controller. Its peer id is created and deleted with its log, so an empty log never votes under an old id. */
final class RaftDirectory {
    private static final BlobFormat IDENTITY_FORMAT = new BlobFormat("controller identity", 0x544C4349, 1);

    /** The peer id suffix of the members of a new quorum, which each of them must know without communication. */
    private static final String INITIAL_SUFFIX = "initial";

    /**
     * @param initialMembers the voters before the first log entry; empty for a controller that joins an existing quorum
     * @param removed an operator removed this controller, so it does not ask to be added
     */
    record Identity(String peerId, List<QuorumMember> initialMembers, boolean removed) {}

    private final Disk disk;
    private final Path dataDirectory;
    private final Path quorumDirectory;
    private final Path identityPath;

    /** The highest level that {@link #recordFeatureLevel} has got. */
    private int recordedLevel;

    RaftDirectory(Disk disk, Path dataDirectory) {
        this.disk = disk;
        this.dataDirectory = dataDirectory.toAbsolutePath();
        this.quorumDirectory = this.dataDirectory.resolve("quorum");
        this.identityPath = quorumDirectory.resolve("identity");
    }

    Path getLogDirectory() {
        return quorumDirectory.resolve("log");
    }

    Path getInitialSnapshotPath() {
        return quorumDirectory.resolve("initial-snapshot");
    }

    /** Throws if this directory has ever been formatted or joined a quorum. */
    boolean isUsed() throws IOException {
        return disk.exists(identityPath) || disk.exists(getLogDirectory());
    }

    void requireUnused() throws IOException {
        if (isUsed()) {
            throw new IOException("Cannot format data.directory=%s: it already holds a controller's metadata log"
                    .formatted(dataDirectory));
        }
    }

    /** Makes {@code nodeId} a member of a new quorum of {@code raftAddresses}. */
    void formatDirectory(int nodeId, SortedMap<Integer, Endpoint> raftAddresses, byte @Nullable [] initialSnapshot)
            throws IOException {
        requireUnused();
        if (!raftAddresses.containsKey(nodeId)) {
            throw new IOException("Cannot format node.id=%d: controllers lists only the ids %s"
                    .formatted(nodeId, raftAddresses.keySet()));
        }
        disk.createDirectoriesDurably(quorumDirectory);
        disk.delete(getInitialSnapshotPath());
        if (initialSnapshot != null) {
            disk.replaceFile(getInitialSnapshotPath(), initialSnapshot);
        }
        List<QuorumMember> members = raftAddresses.entrySet().stream()
                .map(entry ->
                        new QuorumMember(QuorumMember.formatPeerId(entry.getKey(), INITIAL_SUFFIX), entry.getValue()))
                .toList();
        writeIdentity(new Identity(QuorumMember.formatPeerId(nodeId, INITIAL_SUFFIX), members, false));
    }

    /** Throws if a file cannot be opened. Ratis would treat some such files as absent, and start with a shorter log. */
    void checkFileAccess() throws IOException {
        if (!disk.exists(quorumDirectory)) {
            return;
        }
        Files.walkFileTree(quorumDirectory, new SimpleFileVisitor<>() {
            @Override
            public FileVisitResult visitFile(Path file, BasicFileAttributes attributes) throws IOException {
                disk.openFile(file, Disk.Mode.READ).close();
                return FileVisitResult.CONTINUE;
            }
        });
    }

    /** Throws if Ratis's file of the term and the vote is missing or malformed, although the log is in use. */
    void checkTermFile(String groupDirectoryName) throws IOException {
        Path currentDirectory = getLogDirectory().resolve(groupDirectoryName).resolve("current");
        Path termFile = currentDirectory.resolve("raft-meta");
        boolean damaged = disk.exists(termFile)
                ? !isValidTermFile(disk.readFile(termFile))
                : disk.exists(currentDirectory)
                        && disk.listDirectory(currentDirectory).stream().anyMatch(name -> !name.endsWith(".tmp"));
        if (damaged) {
            throw new CorruptDataException(termFile + " is missing or malformed");
        }
    }

    private static boolean isValidTermFile(byte[] content) throws IOException {
        Properties properties = new Properties();
        try {
            properties.load(new ByteArrayInputStream(content));
            Long.parseLong(properties.getProperty("term", ""));
        } catch (IllegalArgumentException e) {
            return false;
        }
        return properties.containsKey("votedFor");
    }

    /** Returns whether no member has run on this directory since a restore. */
    boolean isNewlyRestored() throws IOException {
        return disk.exists(getInitialSnapshotPath());
    }

    /** Returns the stored identity, or null if there is none. */
    @Nullable
    Identity readIdentity() throws IOException {
        if (!disk.exists(identityPath)) {
            return null;
        }
        return MetadataCodec.decodeValue(
                IDENTITY_FORMAT
                        .decode(disk.readFile(identityPath), identityPath)
                        .payload(),
                Identity.class);
    }

    /** Moves the present files to {@code quorum.discarded}, and starts an empty directory with {@code identity}. */
    synchronized void replaceIdentity(Identity identity) throws IOException {
        int featureLevel = readWritableLevel();
        discardFiles();
        disk.createDirectoriesDurably(quorumDirectory);
        writeIdentity(identity, featureLevel);
    }

    void discardFiles() throws IOException {
        if (disk.exists(quorumDirectory)) {
            Path discardedDirectory = dataDirectory.resolve("quorum.discarded");
            FileUtils.deleteFully(discardedDirectory);
            disk.rename(quorumDirectory, discardedDirectory);
        }
    }

    /** Keeps the directory's feature level. */
    synchronized void writeIdentity(Identity identity) throws IOException {
        writeIdentity(identity, readWritableLevel());
    }

    OptionalInt readFeatureLevel() throws IOException {
        try {
            return disk.exists(identityPath)
                    ? OptionalInt.of(MetadataCodec.readFeatureLevel(
                            IDENTITY_FORMAT
                                    .decode(disk.readFile(identityPath), identityPath)
                                    .payload(),
                            identityPath))
                    : OptionalInt.empty();
        } catch (CorruptDataException _) {
            return OptionalInt.empty();
        }
    }

    /** Encodes the identity again if the cluster's level has risen, so that an earlier release stops before it opens the log. */
    synchronized void recordFeatureLevel(int clusterLevel) throws IOException {
        if (clusterLevel > recordedLevel && clusterLevel >= FeatureLevels.SUPPORTED.minLevel()) {
            if (readFeatureLevel().orElse(0) < clusterLevel) {
                writeIdentity(Objects.requireNonNull(readIdentity()), clusterLevel);
            }
            recordedLevel = clusterLevel;
        }
    }

    private void writeIdentity(Identity identity, int featureLevel) throws IOException {
        disk.replaceFile(identityPath, IDENTITY_FORMAT.encode(MetadataCodec.encodeValue(identity, featureLevel)));
    }

    private int readWritableLevel() throws IOException {
        return Math.max(FeatureLevels.SUPPORTED.minLevel(), readFeatureLevel().orElse(0));
    }
}
