package io.tierlog.coordinator.consumer;

import io.tierlog.coordinator.log.GroupRecord;
import io.tierlog.coordinator.membership.Deadline;
import io.tierlog.coordinator.membership.Deadlines;
import io.tierlog.coordinator.membership.GroupConfig;
import java.util.function.Consumer;

/**
 * The session of a KIP-848 member. The time without a heartbeat is stored in steps, and the next coordinator continues
 * from there; otherwise frequent failovers would keep a failed member's partitions assigned. Time without a coordinator
 * does not count. Owned by the shard.
 */
final class MemberSession {
    private static final int HEARTBEATS_PER_STEP = 3;

    /** A member on a slow link misses fewer heartbeats. */
    private static final int UNRESPONSIVE_HEARTBEAT_COUNT = 9;

    private final GroupConfig config;
    private final Consumer<GroupRecord> recordWriter;
    private final String groupId;
    private final String memberId;
    private final Runnable stepHandler;
    private final Deadline stepDeadline;
    private long idleMs;

    /** {@code stepHandler} runs after each step without a heartbeat, and must cancel a session that {@link #isExpired}. */
    MemberSession(
            GroupConfig config,
            Deadlines deadlines,
            Consumer<GroupRecord> recordWriter,
            String groupId,
            String memberId,
            Runnable stepHandler) {
        this.config = config;
        this.recordWriter = recordWriter;
        this.groupId = groupId;
        this.memberId = memberId;
        this.stepHandler = stepHandler;
        this.stepDeadline = deadlines.createDeadline(this::completeStep);
    }

    /** Returns the time without a heartbeat, in whole steps. */
    long getIdleMs() {
        return idleMs;
    }

    boolean isUnresponsive() {
        return idleMs
                >= UNRESPONSIVE_HEARTBEAT_COUNT * config.heartbeatInterval().toMillis();
    }

    boolean isExpired() {
        return getRemainingMs() == 0;
    }

    void renewSession() {
        if (idleMs > 0) {
            idleMs = 0;
            writeIdleTime();
        }
        startStep();
    }

    /** Starts the timeout after a load, with what remains of it. */
    void resumeSession() {
        startStep();
    }

    void cancelSession() {
        stepDeadline.cancel();
    }

    void replayIdleTime(long storedIdleMs) {
        idleMs = storedIdleMs;
    }

    /** Writes this session's part of a checkpoint. */
    void writeState() {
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
        return Math.min(HEARTBEATS_PER_STEP * config.heartbeatInterval().toMillis(), getRemainingMs());
    }

    private long getRemainingMs() {
        return Math.max(0, config.sessionTimeout().toMillis() - idleMs);
    }

    private void writeIdleTime() {
        recordWriter.accept(new GroupRecord.ConsumerMemberIdle(groupId, memberId, idleMs));
    }
}
