package io.tierlog.controller.raft;

import io.tierlog.common.format.CorruptDataException;
import io.tierlog.common.io.Disk;
import java.io.IOException;
import java.util.List;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.server.RaftConfiguration;
import org.apache.ratis.server.RaftServerConfigKeys.Log.CorruptionPolicy;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.raftlog.LogProtoUtils;
import org.apache.ratis.server.raftlog.segmented.LogSegment;
import org.apache.ratis.server.raftlog.segmented.LogSegmentPath;
import org.apache.ratis.server.storage.RaftStorage;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Checks a member's log against its snapshot before Ratis opens it. Ratis assumes that the two fit together. */
final class StoredLog {
    private static final Logger LOG = LoggerFactory.getLogger(StoredLog.class);

    private final long snapshotIndex;
    private final long snapshotTerm;
    private long firstIndex = -1;
    private long lastIndex = -1;
    private boolean containsSnapshotEntry;
    private @Nullable RaftConfiguration lastConfiguration;

    private StoredLog(@Nullable TermIndex snapshot) {
        this.snapshotIndex = snapshot == null ? -1 : snapshot.getIndex();
        this.snapshotTerm = snapshot == null ? 0 : snapshot.getTerm();
    }

    /**
     * Deletes a log that {@code snapshot} has replaced, and returns the configuration that the member will start with.
     *
     * @param baseConfiguration the last applied configuration or, with a negative index, the initial one
     * @throws CorruptDataException if entries or the configuration are missing
     */
    static RaftConfiguration recoverLog(
            Disk disk, RaftStorage storage, @Nullable TermIndex snapshot, RaftConfiguration baseConfiguration)
            throws IOException {
        List<LogSegmentPath> segments = LogSegmentPath.getLogSegmentPaths(storage);
        StoredLog log = new StoredLog(snapshot);
        for (LogSegmentPath segment : segments) {
            LogSegment.readSegmentFile(
                    segment.getPath().toFile(),
                    segment.getStartEnd(),
                    RatisProperties.ENTRY_LIMIT,
                    CorruptionPolicy.WARN_AND_RETURN,
                    null,
                    log::addEntry);
        }
        if (log.firstIndex > log.snapshotIndex + 1) {
            throw new CorruptDataException("The metadata log starts at index=%d, but its snapshot ends at index=%d"
                    .formatted(log.firstIndex, log.snapshotIndex));
        }
        RaftConfiguration configuration = baseConfiguration;
        if (log.firstIndex >= 0 && log.firstIndex <= log.snapshotIndex && !log.containsSnapshotEntry) {
            if (log.lastIndex > log.snapshotIndex) {
                throw new CorruptDataException(
                        "The metadata log ends at index=%d, but lacks the entry of its snapshot %s"
                                .formatted(log.lastIndex, snapshot));
            }
            LOG.warn("Deleting the metadata log, because it does not reach its snapshot {}", snapshot);
            for (LogSegmentPath segment : segments.reversed()) {
                disk.delete(segment.getPath());
            }
            disk.syncDirectory(storage.getStorageDir().getCurrentDir().toPath());
        } else if (log.lastConfiguration != null
                && log.lastConfiguration.getLogEntryIndex() > configuration.getLogEntryIndex()) {
            configuration = log.lastConfiguration;
        }
        if (configuration.getLogEntryIndex() < 0 && log.snapshotIndex > 0) {
            throw new CorruptDataException(
                    "The metadata log has a snapshot at index=%d, but no list of voters".formatted(log.snapshotIndex));
        }
        return configuration;
    }

    private void addEntry(LogEntryProto entry) {
        if (firstIndex < 0) {
            firstIndex = entry.getIndex();
        }
        lastIndex = entry.getIndex();
        containsSnapshotEntry |= entry.getIndex() == snapshotIndex && entry.getTerm() == snapshotTerm;
        if (entry.hasConfigurationEntry()) {
            lastConfiguration = LogProtoUtils.toRaftConfiguration(entry);
        }
    }
}
