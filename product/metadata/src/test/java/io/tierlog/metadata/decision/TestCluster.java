package io.tierlog.metadata.decision;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import io.tierlog.common.Endpoint;
import io.tierlog.common.LogPosition;
import io.tierlog.common.PartitionId;
import io.tierlog.common.RequestException;
import io.tierlog.metadata.BrokerRegistration.Status;
import io.tierlog.metadata.MetadataImage;
import io.tierlog.metadata.MetadataPosition;
import io.tierlog.metadata.PageReference;
import io.tierlog.metadata.PartitionState;
import io.tierlog.metadata.PendingDeletion;
import io.tierlog.metadata.RemoteLog;
import io.tierlog.metadata.RemoteSegment;
import io.tierlog.metadata.Topic;
import io.tierlog.metadata.codec.MetadataCodec;
import io.tierlog.metadata.rpc.BrokerStart;
import io.tierlog.metadata.rpc.ControllerRequest;
import io.tierlog.metadata.rpc.ControllerRequest.AdvanceLogStart;
import io.tierlog.metadata.rpc.ControllerRequest.AlterPartition;
import io.tierlog.metadata.rpc.ControllerRequest.AlterTopicSettings;
import io.tierlog.metadata.rpc.ControllerRequest.BeginUpload;
import io.tierlog.metadata.rpc.ControllerRequest.CommitSegment;
import io.tierlog.metadata.rpc.ControllerRequest.CreateTopic;
import io.tierlog.metadata.rpc.ControllerRequest.IsrMember;
import io.tierlog.metadata.rpc.ControllerRequest.ReportLog;
import io.tierlog.metadata.rpc.PartitionProgress;
import io.tierlog.metadata.wire.LogEntry;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntFunction;
import org.apache.kafka.common.protocol.Errors;

/** Commits each decision as one entry, through the codec, as the controller does. */
final class TestCluster {
    static final UUID CLUSTER_ID = new UUID(7, 7);

    final Set<Integer> silentBrokers = new HashSet<>();
    MetadataImage image = MetadataImage.EMPTY;
    int lastEntrySizeBytes;

    private final Random random = new Random(1);
    private final DecisionInputs inputs =
            new DecisionInputs(random, brokerId -> !silentBrokers.contains(brokerId), new LogReports());

    TestCluster(int brokerCount) {
        this(brokerCount, _ -> null);
    }

    TestCluster(int brokerCount, IntFunction<String> getRack) {
        runOperation(entry -> entry.formatCluster(CLUSTER_ID, 1000));
        for (int brokerId = 1; brokerId <= brokerCount; brokerId++) {
            registerBroker(createStart(brokerId, createId(), getRack.apply(brokerId), false));
        }
    }

    static void assertRefused(Errors expectedError, Runnable action) {
        assertThatExceptionOfType(RequestException.class)
                .isThrownBy(action::run)
                .extracting(RequestException::getError)
                .isEqualTo(expectedError);
    }

    <R> R commitDecision(Function<EntryBuilder, R> decision) {
        EntryBuilder entry = new EntryBuilder(image, inputs);
        try {
            return decision.apply(entry);
        } finally {
            LogEntry logEntry = new LogEntry(
                    1, 2, image.position().index(), LogEntry.UNKNOWN_WALL_CLOCK, List.copyOf(entry.getRecords()));
            byte[] bytes = MetadataCodec.encodeValue(logEntry, entry.getImage().featureLevel());
            lastEntrySizeBytes = bytes.length;
            LogEntry decodedEntry = LogEntry.decodeEntry(bytes);
            assertThat(decodedEntry).isEqualTo(logEntry);
            image = image.applyEntry(new MetadataPosition(1, image.position().index() + 1), decodedEntry.records());
        }
    }

    void runOperation(Consumer<EntryBuilder> operation) {
        commitDecision(entry -> {
            operation.accept(entry);
            return null;
        });
    }

    <R> R sendRequest(ControllerRequest<R> request) {
        assertThat(MetadataCodec.decodeRequest(MetadataCodec.encodeValue(request, image.featureLevel())))
                .isEqualTo(request);
        R result = commitDecision(entry -> entry.decideRequest(request));
        assertThat(MetadataCodec.decodeResult(MetadataCodec.encodeResult(result, image.featureLevel())))
                .isEqualTo(result);
        return result;
    }

    UUID createId() {
        return new UUID(random.nextLong(), random.nextLong());
    }

    BrokerStart createStart(int brokerId, UUID directoryId, String rack, boolean damaged) {
        Endpoint address = new Endpoint("127.0.0.1", 9091 + brokerId);
        return new BrokerStart(
                CLUSTER_ID, brokerId, createId(), directoryId, address, null, address, rack, 1, damaged, 0);
    }

    long registerBroker(BrokerStart start) {
        return commitDecision(entry -> entry.registerBroker(start));
    }

    void restartBrokers(int... brokerIds) {
        for (int brokerId : brokerIds) {
            registerBroker(createStart(brokerId, image.getBroker(brokerId).directoryId(), null, false));
        }
    }

    void eraseBrokers(int... brokerIds) {
        for (int brokerId : brokerIds) {
            registerBroker(createStart(brokerId, createId(), null, false));
        }
    }

    void setStatus(Status status, int... brokerIds) {
        for (int brokerId : brokerIds) {
            runOperation(entry -> entry.changeBrokerStatus(brokerId, getBrokerEpoch(brokerId), status));
        }
    }

    long getBrokerEpoch(int brokerId) {
        return image.getBroker(brokerId).brokerEpoch();
    }

    Topic createTopic(String name, int partitionCount, int replicationFactor) {
        sendRequest(new CreateTopic(name, partitionCount, replicationFactor, List.of(), new TreeMap<>(), false));
        return image.getTopic(name);
    }

    PartitionId createPartition(Integer... replicas) {
        return new PartitionId(
                sendRequest(new CreateTopic(
                                "topic-" + createId(), -1, -1, List.of(List.of(replicas)), new TreeMap<>(), false))
                        .topicId(),
                0);
    }

    void changeSetting(PartitionId partitionId, String name, String value) {
        sendRequest(new AlterTopicSettings(
                partitionId.topicId(), new TreeMap<>(Map.of(name, value)), List.of(), false, false));
    }

    PartitionState getState(PartitionId partitionId) {
        return image.getPartition(partitionId).state();
    }

    RemoteLog getRemoteLog(PartitionId partitionId) {
        return image.getPartition(partitionId).remoteLog();
    }

    AlterPartition createProposal(
            PartitionId partitionId, List<Integer> isr, int minIsrSize, long fullyUploadedOffset) {
        PartitionState state = getState(partitionId);
        List<IsrMember> members = isr.stream()
                .map(brokerId -> new IsrMember(brokerId, getBrokerEpoch(brokerId)))
                .toList();
        return new AlterPartition(
                partitionId, state.leaderEpoch(), state.partitionEpoch(), members, minIsrSize, fullyUploadedOffset);
    }

    void proposeIsr(PartitionId partitionId, Integer... isr) {
        sendRequest(
                createProposal(partitionId, List.of(isr), getState(partitionId).minIsrSize(), -1));
    }

    void markFullyUploaded(PartitionId partitionId) {
        PartitionState state = getState(partitionId);
        sendRequest(createProposal(
                partitionId,
                state.isr(),
                state.minIsrSize(),
                getRemoteLog(partitionId).endOffset()));
    }

    void reportLog(PartitionId partitionId, int brokerId, int epoch, long endOffset) {
        sendRequest(new ReportLog(
                partitionId,
                getState(partitionId).leaderEpoch(),
                brokerId,
                getBrokerEpoch(brokerId),
                new LogPosition(epoch, endOffset),
                List.of(),
                endOffset,
                endOffset,
                false));
    }

    void reportEmptyLogs(PartitionId partitionId, int... brokerIds) {
        for (int brokerId : brokerIds) {
            reportLog(partitionId, brokerId, LogPosition.NO_EPOCH, 0);
        }
    }

    RemoteSegment createSegment(PartitionId partitionId, long startOffset, long endOffset) {
        int epoch = getState(partitionId).leaderEpoch();
        return new RemoteSegment(createId(), epoch, startOffset, endOffset, epoch, 100, 0, 0, 50, 10, 0);
    }

    RemoteSegment beginSegment(PartitionId partitionId, long startOffset, long endOffset) {
        RemoteSegment segment = createSegment(partitionId, startOffset, endOffset);
        sendRequest(new BeginUpload(partitionId, segment.toUpload()));
        return segment;
    }

    RemoteSegment uploadSegment(PartitionId partitionId, long endOffset) {
        RemoteSegment segment =
                beginSegment(partitionId, getRemoteLog(partitionId).endOffset(), endOffset);
        sendRequest(new CommitSegment(partitionId, segment));
        return segment;
    }

    PageReference beginPage(PartitionId partitionId, List<RemoteSegment> entries) {
        PageReference page = new PageReference(
                createId(),
                getState(partitionId).leaderEpoch(),
                entries.getFirst().startOffset(),
                entries.getLast().endOffset(),
                entries.size(),
                100L * entries.size(),
                0,
                0,
                0,
                0,
                0,
                0);
        sendRequest(new BeginUpload(partitionId, page.toUpload()));
        return page;
    }

    void advanceLogStart(PartitionId partitionId, long offset, long expiredPageBytes) {
        sendRequest(new AdvanceLogStart(partitionId, getState(partitionId).leaderEpoch(), offset, expiredPageBytes));
    }

    List<PendingDeletion> getDueDeletions() {
        return image.deletionQueue()
                .getDueDeletions(image.clusterTimeMs(), 0, 0, Long.MAX_VALUE, Integer.MAX_VALUE, _ -> false);
    }

    void confirmDeletions(List<PendingDeletion> deletions) {
        runOperation(entry -> entry.confirmDeletions(
                deletions.stream().map(PendingDeletion::deletionId).toList()));
    }

    void reportProgress(
            PartitionId partitionId, LogPosition committedEnd, LogPosition storedEnd, boolean requiresRecord) {
        sendRequest(ControllerRequest.ReportProgress.fromEntries(
                List.of(new PartitionProgress(partitionId, committedEnd, storedEnd, requiresRecord))));
    }

    PartitionRates getRates() {
        return inputs.rates();
    }

    ProgressTable getProgress() {
        return inputs.progress();
    }
}
