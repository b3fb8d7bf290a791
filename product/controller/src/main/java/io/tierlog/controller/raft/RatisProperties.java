package io.tierlog.controller.raft;

import io.tierlog.controller.consensus.ConsensusLog;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.apache.ratis.conf.RaftProperties;
import org.apache.ratis.server.RaftServerConfigKeys;
import org.apache.ratis.util.SizeInBytes;
import org.apache.ratis.util.TimeDuration;

/** The settings of a Ratis server. */
final class RatisProperties {
    static final SizeInBytes ENTRY_LIMIT = SizeInBytes.valueOf(ConsensusLog.MAX_ENTRY_BYTES + (1 << 20));

    private RatisProperties() {}

    /** Sets the timeout until the first election to almost its maximum of 24 days. Ratis reads it at each use. */
    static void postponeFirstElection(RaftProperties properties) {
        TimeDuration timeout = TimeDuration.valueOf(24, TimeUnit.DAYS);
        setFirstElectionTimeout(properties, timeout, timeout);
    }

    static void allowFirstElection(RaftProperties properties) {
        setFirstElectionTimeout(
                properties,
                RaftServerConfigKeys.Rpc.timeoutMin(properties),
                RaftServerConfigKeys.Rpc.timeoutMax(properties));
    }

    private static void setFirstElectionTimeout(RaftProperties properties, TimeDuration min, TimeDuration max) {
        RaftServerConfigKeys.Rpc.setFirstElectionTimeoutMin(properties, min);
        RaftServerConfigKeys.Rpc.setFirstElectionTimeoutMax(properties, max);
    }

    static RaftProperties createProperties(RaftConfig config, Path logDirectory) {
        RaftProperties properties = new RaftProperties();
        TimeDuration electionTimeout =
                TimeDuration.valueOf(config.electionTimeout().toMillis(), TimeUnit.MILLISECONDS);
        RaftServerConfigKeys.setStorageDir(properties, List.of(logDirectory.toFile()));
        RaftServerConfigKeys.Rpc.setTimeoutMin(properties, electionTimeout);
        RaftServerConfigKeys.Rpc.setTimeoutMax(properties, electionTimeout.multiply(2));
        // A former leader may have the only log that can win, so it must not abstain for the default of 10 s.
        RaftServerConfigKeys.LeaderElection.setLeaderStepDownWaitTime(properties, TimeDuration.ONE_SECOND);
        RaftServerConfigKeys.LeaderElection.setMemberMajorityAdd(properties, true);
        RaftServerConfigKeys.setStagingTimeout(properties, TimeDuration.valueOf(10, TimeUnit.SECONDS));
        // By default, a pause of one minute closes the server.
        RaftServerConfigKeys.setCloseThreshold(properties, TimeDuration.valueOf(3650, TimeUnit.DAYS));

        RaftServerConfigKeys.Log.Appender.setBufferByteLimit(properties, ENTRY_LIMIT);
        RaftServerConfigKeys.Log.setWriteBufferSize(properties, SizeInBytes.valueOf(ENTRY_LIMIT.getSize() + 8));
        RaftServerConfigKeys.Log.Appender.setSnapshotChunkSizeMax(properties, SizeInBytes.valueOf(1 << 20));
        RaftServerConfigKeys.Log.setSegmentSizeMax(properties, SizeInBytes.valueOf(config.logSegmentBytes()));
        RaftServerConfigKeys.Log.setPreallocatedSize(properties, SizeInBytes.valueOf(1 << 20));
        // A torn or damaged tail makes the log an old copy, which the vote gate tolerates.
        RaftServerConfigKeys.Log.setCorruptionPolicy(
                properties, RaftServerConfigKeys.Log.CorruptionPolicy.WARN_AND_RETURN);
        RaftServerConfigKeys.Log.setPurgeUptoSnapshotIndex(properties, true);
        RaftServerConfigKeys.Log.setPurgeGap(properties, 1);
        RaftServerConfigKeys.Log.setPurgePreservationLogNum(properties, config.snapshotIntervalEntries() / 8);

        RaftServerConfigKeys.Snapshot.setAutoTriggerEnabled(properties, true);
        RaftServerConfigKeys.Snapshot.setAutoTriggerThreshold(properties, config.snapshotIntervalEntries());
        RaftServerConfigKeys.Snapshot.setTriggerWhenStopEnabled(properties, false);
        RaftServerConfigKeys.Snapshot.setRetentionFileNum(properties, 2);
        return properties;
    }
}
