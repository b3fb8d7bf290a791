package io.tierlog.controller.raft;

import io.tierlog.common.format.BlobFormat;
import io.tierlog.common.format.CorruptDataException;
import io.tierlog.common.io.Disk;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.RaftPeerProto;
import org.apache.ratis.thirdparty.com.google.protobuf.InvalidProtocolBufferException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Ratis's file of the last applied list of voters, which has no checksum, and a copy that has one. Thread-safe. */
final class VoterFile {
    private static final Logger LOG = LoggerFactory.getLogger(VoterFile.class);
    private static final BlobFormat COPY_FORMAT = new BlobFormat("controller voters", 0x544C4356, 1);

    private final Disk disk;
    private final Path path;
    private final Path copyPath;

    VoterFile(Disk disk, Path currentDirectory) {
        this.disk = disk;
        this.path = currentDirectory.resolve("raft-meta.conf");
        this.copyPath = currentDirectory.resolve("voters");
    }

    /** Throws if the file contradicts an intact copy, and otherwise updates the copy. {@link StoredLog} handles a missing file. */
    synchronized void verifyFile() throws IOException {
        if (!disk.exists(path)) {
            return;
        }
        byte[] content = disk.readFile(path);
        byte[] copy = readCopy();
        if (Arrays.equals(content, copy)) {
            return;
        }
        if (copy.length > 0 && !isPossibleSuccessor(content, copy)) {
            throw new CorruptDataException("%s does not match its copy %s".formatted(path, copyPath));
        }
        updateCopy();
    }

    /** Called after Ratis has written the file. Ratis only logs a failure of that, so the file may be missing. */
    synchronized void updateCopy() throws IOException {
        if (disk.exists(path)) {
            disk.replaceFile(copyPath, COPY_FORMAT.encode(disk.readFile(path)));
        }
    }

    /** Returns no bytes if the copy is damaged, or missing as in a directory of an earlier release. */
    private byte[] readCopy() throws IOException {
        try {
            return disk.exists(copyPath)
                    ? COPY_FORMAT.decode(disk.readFile(copyPath), copyPath).payload()
                    : new byte[0];
        } catch (CorruptDataException e) {
            LOG.warn("Replacing the copy of the voters: {}", e.getMessage());
            return new byte[0];
        }
    }

    /**
     * Returns whether a crash between the two writes explains the difference. One index has one list of voters, and another
     * index has another list or term. An entry that came with a snapshot has no term.
     */
    private static boolean isPossibleSuccessor(byte[] content, byte[] copy) {
        LogEntryProto entry;
        LogEntryProto copiedEntry;
        try {
            entry = LogEntryProto.parseFrom(content);
            copiedEntry = LogEntryProto.parseFrom(copy);
        } catch (InvalidProtocolBufferException e) {
            return false;
        }
        if (!entry.hasConfigurationEntry() || !entry.getUnknownFields().asMap().isEmpty()) {
            return false;
        }
        boolean hasSameVoters = listVoters(entry).equals(listVoters(copiedEntry));
        return entry.getIndex() == copiedEntry.getIndex()
                ? hasSameVoters
                : !hasSameVoters || entry.getTerm() != copiedEntry.getTerm() || entry.getTerm() == 0;
    }

    private static List<Set<RaftPeerProto>> listVoters(LogEntryProto entry) {
        return List.of(
                Set.copyOf(entry.getConfigurationEntry().getPeersList()),
                Set.copyOf(entry.getConfigurationEntry().getOldPeersList()));
    }
}
