package io.tierlog.replication.leader;

import io.tierlog.common.Metrics;
import io.tierlog.common.PartitionId;
import io.tierlog.common.io.EventLoop;
import io.tierlog.metadata.rpc.ControllerClient;
import io.tierlog.metadata.rpc.ControllerRequest;
import io.tierlog.metadata.rpc.ControllerRequest.PartitionVersion;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Sends and counts the controller requests of one shard's leaders. Owned by the shard's event loop. */
final class LeaderRequests {
    private static final Logger LOG = LoggerFactory.getLogger(LeaderRequests.class);

    private static final int MAX_PARTITIONS_PER_REQUEST = 1_000;

    private record PendingChange(PartitionVersion version, Runnable onAnswered) {}

    private final Map<CommitState.MemberChange, List<PendingChange>> pendingChanges = new LinkedHashMap<>();
    private final EventLoop loop;
    private final ControllerClient controller;
    private final ResignationBackoff resignationBackoff = new ResignationBackoff();
    private final LongAdder isrShrinkCount;
    private final LongAdder resignationCount;
    private final LongAdder skippedOffsetCount;

    LeaderRequests(EventLoop loop, ControllerClient controller, Metrics metrics) {
        this.loop = loop;
        this.controller = controller;
        this.isrShrinkCount = metrics.createCounter(
                "isr_shrinks_total", "Proposals to remove a slow or disconnected follower from an ISR");
        this.resignationCount = metrics.createCounter(
                "leader_resignations_total", "Requests to resign the leadership of a partition that could not commit");
        this.skippedOffsetCount = metrics.createCounter(
                "skipped_offsets_total",
                "Offsets that new leaders have skipped, because all in-sync replicas had crashed");
    }

    void onTick() {
        resignationBackoff.onTick();
    }

    void reportSkip(PartitionId partitionId, long startOffset, long endOffset) {
        LOG.info(
                "Skipping the offsets [{}, {}) of partition={}: all in-sync replicas have crashed, and consumers may have read records there",
                startOffset,
                endOffset,
                partitionId);
        skippedOffsetCount.add(endOffset - startOffset);
    }

    /** As {@link #sendProposal}. Proposals with the same member change share a request. A removal is sent after this loop
     * iteration; an admission, for which nothing waits, with the next removal or at the end of the tick. */
    void sendNewProposal(CommitState.Proposal proposal, Runnable onAnswered) {
        isrShrinkCount.add(proposal.removedFollowerIds().size());
        ControllerRequest.AlterPartition request = proposal.request();
        CommitState.MemberChange change = proposal.memberChange();
        if (change == null) {
            sendProposal(request, onAnswered);
            return;
        }
        if (!change.joins() && !pendingChanges.containsKey(change)) {
            loop.execute(this::sendMemberChanges);
        }
        pendingChanges
                .computeIfAbsent(change, _ -> new ArrayList<>())
                .add(new PendingChange(
                        new PartitionVersion(request.partitionId(), request.partitionEpoch()), onAnswered));
    }

    void sendMemberChanges() {
        pendingChanges.forEach((change, all) -> {
            for (int index = 0; index < all.size(); index += MAX_PARTITIONS_PER_REQUEST) {
                List<PendingChange> changes =
                        all.subList(index, Math.min(all.size(), index + MAX_PARTITIONS_PER_REQUEST));
                sendProposal(
                        new ControllerRequest.ChangeIsrMember(
                                change.member(),
                                change.joins(),
                                changes.stream().map(PendingChange::version).toList()),
                        () -> changes.forEach(pending -> pending.onAnswered().run()));
            }
        });
        pendingChanges.clear();
    }

    /** Sends {@code proposal}, and runs {@code onAnswered} after any outcome, because only an image proves one. */
    void sendProposal(ControllerRequest<?> proposal, Runnable onAnswered) {
        loop.handleCompletion(controller.sendRequest(proposal), _ -> onAnswered.run(), _ -> onAnswered.run());
    }

    /** Sends a read barrier, and passes whether it has succeeded to {@code onAnswered}. */
    void sendReadBarrier(Consumer<Boolean> onAnswered) {
        loop.handleCompletion(
                controller.sendRequest(new ControllerRequest.ReadBarrier()),
                _ -> onAnswered.accept(true),
                _ -> onAnswered.accept(false));
    }

    /** Requests another leader and returns true, unless {@code stalledTicks} is below the current backoff. */
    boolean tryResign(PartitionId partitionId, int leaderEpoch, int stalledTicks) {
        if (!resignationBackoff.tryResign(stalledTicks)) {
            return false;
        }
        resignLeadership(partitionId, leaderEpoch, "no commit for %d ticks".formatted(stalledTicks));
        return true;
    }

    void resignLeadership(PartitionId partitionId, int leaderEpoch, String reason) {
        LOG.info("Resigning from partition={} (leaderEpoch={}): {}", partitionId, leaderEpoch, reason);
        resignationCount.increment();
        controller.sendRequest(new ControllerRequest.ResignLeadership(partitionId, leaderEpoch));
    }

    void withdrawReplica(PartitionId partitionId, int leaderEpoch, int brokerId) {
        controller.sendRequest(new ControllerRequest.WithdrawReplica(partitionId, leaderEpoch, brokerId));
    }

    void reserveOffsets(PartitionId partitionId, int leaderEpoch, long endOffset) {
        controller.sendRequest(new ControllerRequest.ReserveOffsets(partitionId, leaderEpoch, endOffset));
    }
}
