package io.tierlog.coordinator.membership;

import io.tierlog.coordinator.log.GroupRecord;
import java.util.function.Consumer;

/**
 * The session of a group member. The time without a heartbeat is stored in steps, and the next coordinator continues
 * from there; otherwise frequent failovers would keep a failed member's partitions assigned. Time without a coordinator
 * does not count. Owned by the shard.
 */
public final class MemberSession {
    /** A running member retries several times a second while it has no coordinator, and joins again if it is too late. */
    private static final long TIMEOUT_AFTER_LOSS_MS = 2000;

    private final Consumer<GroupRecord> recordWriter;
    private final String groupId;
    private final String memberId;
    private final Runnable stepHandler;
    private final Deadline stepDeadline;
    private long timeoutMs;
    private long maxStepMs;
    private long idleMs;

    /** {@code stepHandler} runs after each step without a heartbeat, and must cancel a session that {@link #isExpired}. */
    public MemberSession(
            Deadlines deadlines,
            Consumer<GroupRecord> recordWriter,
            String groupId,
            String memberId,
            Runnable stepHandler) {
        this.recordWriter = recordWriter;
        this.groupId = groupId;
        this.memberId = memberId;
        this.stepHandler = stepHandler;
        this.stepDeadline = deadlines.createDeadline(this::completeStep);
    }

    /** Sets the timeout before the session starts. A step should exceed the heartbeat interval, since each one is written. */
    public void setTimeout(long newTimeoutMs, long stepMs) {
        timeoutMs = newTimeoutMs;
        maxStepMs = stepMs;
    }

    /** Returns the time without a heartbeat, in whole steps. */
    public long getIdleMs() {
        return idleMs;
    }

    public boolean isExpired() {
        return getRemainingMs() == 0;
    }

    public void renewSession() {
        if (idleMs > 0) {
            idleMs = 0;
            writeIdleTime();
        }
        startStep();
    }

    /** Starts the timeout after a load, with what remains of it. If the log's tail is lost, so may be the member's departure. */
    public void resumeSession(boolean followsLoss) {
        if (followsLoss && getRemainingMs() > TIMEOUT_AFTER_LOSS_MS) {
            idleMs = timeoutMs - TIMEOUT_AFTER_LOSS_MS;
            // After any further record, the next load no longer finds the loss at the log's end.
            writeIdleTime();
        }
        startStep();
    }

    public void cancelSession() {
        stepDeadline.cancel();
    }

    public void replayIdleTime(long storedIdleMs) {
        idleMs = storedIdleMs;
    }

    /** Writes this session's part of a checkpoint. */
    public void writeState() {
        if (idleMs > 0) {
            writeIdleTime();
        }
    }

    private void startStep() {
        stepDeadline.setTimeout(getStepMs());
    }

    private void completeStep() {
        idleMs += getStepMs();
        if (!isExpired()) {
            writeIdleTime();
            startStep();
        }
        stepHandler.run();
    }

    private long getStepMs() {
        return Math.min(maxStepMs, getRemainingMs());
    }

    private long getRemainingMs() {
        return Math.max(0, timeoutMs - idleMs);
    }

    private void writeIdleTime() {
        recordWriter.accept(new GroupRecord.ConsumerMemberIdle(groupId, memberId, idleMs));
    }
}
