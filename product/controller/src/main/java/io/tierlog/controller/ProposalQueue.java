package io.tierlog.controller;

import io.tierlog.controller.consensus.ConsensusLog;
import io.tierlog.metadata.MetadataRecord;
import io.tierlog.metadata.codec.MetadataCodec;
import io.tierlog.metadata.decision.DecisionInputs;
import io.tierlog.metadata.decision.EntryBuilder;
import io.tierlog.metadata.rpc.ProposalPriority;
import io.tierlog.metadata.wire.LogEntry;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Turns proposals into log entries, with one entry in flight: whatever arrives during one commit is decided together, on
 * the image that this commit produces. An entry without records is appended too, because its commit is what confirms
 * the leadership for rejections and read barriers. Owned by the controller's loop, for one leadership.
 */
final class ProposalQueue {
    /** One decision. Its entry may never commit, so whatever depends on that belongs to the action that it returns. */
    interface Proposal {
        /** Adds the decision's records to {@code entry}, and returns the action to run after their commit. */
        Runnable decide(EntryBuilder entry);
    }

    /** No further proposal joins an entry with this many records. */
    private static final int RECORD_COUNT_THRESHOLD = 2000;

    private static final int SETTING_CHARACTERS_PER_WEIGHT = 256;

    private final ConsensusLog log;
    private final Supplier<ControllerState> stateSupplier;
    private final int maxProposalsPerEntry;
    private final ScopedLoop loop;
    private final long term;
    private final long leadershipId;
    private final DecisionInputs inputs;
    private final Consumer<String> failureHandler;
    private final Map<ProposalPriority, ArrayDeque<Proposal>> queues = new EnumMap<>(ProposalPriority.class);

    private boolean busy;

    /** Creates a queue; {@code failureHandler} must end the leadership, since the outcome of an entry is then unknown. */
    ProposalQueue(
            ConsensusLog log,
            Supplier<ControllerState> stateSupplier,
            int maxProposalsPerEntry,
            ScopedLoop loop,
            long term,
            DecisionInputs inputs,
            Consumer<String> failureHandler) {
        this.log = log;
        this.stateSupplier = stateSupplier;
        this.maxProposalsPerEntry = maxProposalsPerEntry;
        this.loop = loop;
        this.term = term;
        this.leadershipId = inputs.random().nextLong();
        this.inputs = inputs;
        this.failureHandler = failureHandler;

        for (ProposalPriority priority : ProposalPriority.values()) {
            queues.put(priority, new ArrayDeque<>());
        }
    }

    void submitProposal(ProposalPriority priority, Proposal proposal) {
        Objects.requireNonNull(queues.get(priority)).add(proposal);
        scheduleEntry();
    }

    /** Submits a decision that has no effect besides its records. */
    void submitDecision(ProposalPriority priority, Consumer<EntryBuilder> decision, Runnable onCommit) {
        submitProposal(priority, entry -> {
            decision.accept(entry);
            return onCommit;
        });
    }

    long getLeadershipId() {
        return leadershipId;
    }

    private void scheduleEntry() {
        if (!busy) {
            busy = true;
            loop.execute(this::appendNextEntry);
        }
    }

    private void appendNextEntry() {
        ControllerState state = stateSupplier.get();
        EntryBuilder builder = new EntryBuilder(state.image(), inputs);
        List<Runnable> commitActions = new ArrayList<>();
        int weight = 0;
        while (commitActions.size() < maxProposalsPerEntry && weight < RECORD_COUNT_THRESHOLD) {
            Proposal proposal = pollProposal();
            if (proposal == null) {
                break;
            }
            int firstRecordIndex = builder.getRecords().size();
            commitActions.add(proposal.decide(builder));
            for (MetadataRecord record : builder.getRecords()
                    .subList(firstRecordIndex, builder.getRecords().size())) {
                weight += estimateWeight(record);
            }
        }
        if (commitActions.isEmpty()) {
            busy = false;
            return;
        }
        LogEntry entry = new LogEntry(
                term, leadershipId, state.getIndex(), state.wallClockMs(), List.copyOf(builder.getRecords()));
        loop.handleCompletion(
                log.appendEntry(
                        MetadataCodec.encodeValue(entry, builder.getImage().featureLevel())),
                accepted -> {
                    if (accepted) {
                        commitActions.forEach(loop::runIfOpen);
                        loop.runIfOpen(this::appendNextEntry);
                    } else {
                        failureHandler.accept("an entry was decided on an outdated image");
                    }
                },
                error -> failureHandler.accept("the outcome of an entry is unknown: " + error));
    }

    private @Nullable Proposal pollProposal() {
        for (ArrayDeque<Proposal> queue : queues.values()) {
            if (!queue.isEmpty()) {
                return queue.poll();
            }
        }
        return null;
    }

    /** Counts the elements of a record that holds a list, so that many large requests cannot exceed the entry limit. */
    private static int estimateWeight(MetadataRecord record) {
        return switch (record) {
            case MetadataRecord.CommittedLogsAdvanced advanced ->
                advanced.entries().size();
            case MetadataRecord.ActionAudited audited ->
                1
                        + (audited.action().oldValue().length()
                                        + audited.action().newValue().length())
                                / SETTING_CHARACTERS_PER_WEIGHT;
            case MetadataRecord.IsrMemberChanged changed ->
                changed.partitionIds().size();
            case MetadataRecord.PartitionsAdded added -> added.states().size();
            case MetadataRecord.AclsChanged changed ->
                changed.addedAcls().size() + changed.removedAcls().size();
            case MetadataRecord.TopicChanged changed ->
                1
                        + changed.config().explicitSettings().values().stream()
                                        .mapToInt(String::length)
                                        .sum()
                                / SETTING_CHARACTERS_PER_WEIGHT;
            default -> 1;
        };
    }
}
