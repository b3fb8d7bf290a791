package io.tierlog.coordinator.log;

import io.tierlog.common.PartitionId;
import io.tierlog.metadata.RemoteLog;
import java.util.concurrent.CompletableFuture;

/**
 * One loaded partition of the offsets topic, as transactions write to it. Futures complete on the shard, and never after the
 * state has been discarded. Owned by the shard.
 */
public final class StateLog {
    private final LogChannel channel;
    private final LogWriter writer;
    private final LeadershipConfirmer confirmer;
    private CompletableFuture<Void> sharedUpload = CompletableFuture.completedFuture(null);
    private long sharedUploadEntryCount;

    public StateLog(LogChannel channel, LogWriter writer, LeadershipConfirmer confirmer) {
        this.channel = channel;
        this.writer = writer;
        this.confirmer = confirmer;
    }

    public PartitionId getPartitionId() {
        return channel.getPartitionId();
    }

    public RemoteLog getRemoteLog() {
        return channel.getRemoteLog();
    }

    public void writeRecord(GroupRecord record) {
        writer.writeRecord(record);
    }

    /** Completes when every record written so far is committed and, with {@code remoteAck}, in the bucket. Otherwise they are
     * {@linkplain OffsetsLog#awaitRecordedCommit recorded} if any topic has {@code remote.ack.enable}, because a transaction may add it later.
     */
    public CompletableFuture<Void> awaitCommit(boolean remoteAck) {
        CompletableFuture<Void> result = new CompletableFuture<>();
        writer.awaitCommit(() -> {
            if (remoteAck) {
                channel.awaitUpload(result);
            } else if (channel.requiresRecordedCommits()) {
                channel.awaitRecordedCommit(result);
            } else {
                result.complete(null);
            }
        });
        return result;
    }

    /** Like {@code awaitCommit(true)}, with one wait for all callers whose records end in the same entry. */
    public CompletableFuture<Void> awaitSharedUpload() {
        if (sharedUpload.isDone() || sharedUploadEntryCount != writer.getEntryCount()) {
            sharedUploadEntryCount = writer.getEntryCount();
            sharedUpload = awaitCommit(true);
        }
        return sharedUpload;
    }

    /** Like {@code awaitCommit(false)} for a response, which awaits the commit anyway. */
    public CompletableFuture<Void> awaitRecordedCommit() {
        return channel.requiresRecordedCommits() ? awaitCommit(false) : CompletableFuture.completedFuture(null);
    }

    /** Completes when the leader epoch is proven to have been current after this call. */
    public CompletableFuture<Void> confirmLeadership() {
        CompletableFuture<Void> result = new CompletableFuture<>();
        confirmer.awaitConfirmation(() -> result.complete(null));
        return result;
    }

    /** Runs {@code task} unless the state has been discarded. */
    public void runTask(Runnable task) {
        channel.runTask(task);
    }
}
