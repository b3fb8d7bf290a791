package io.tierlog.controller.bucket;

import io.tierlog.common.Backoff;
import io.tierlog.common.PartitionId;
import io.tierlog.common.StoreAccess;
import io.tierlog.common.io.EventLoop;
import io.tierlog.common.io.NodeEnvironment;
import io.tierlog.common.io.StoreProbe;
import io.tierlog.common.io.Worker;
import io.tierlog.metadata.CommittedLog;
import io.tierlog.metadata.MetadataImage;
import io.tierlog.metadata.MetadataRecord;
import io.tierlog.metadata.OpenUpload;
import io.tierlog.metadata.Partition;
import io.tierlog.metadata.decision.AbortedUploads;
import io.tierlog.metadata.decision.EntryBuilder;
import io.tierlog.metadata.rpc.RequestTraits;
import io.tierlog.metadata.wire.LogEntry;
import io.tierlog.objectformat.MetadataListing;
import io.tierlog.objectformat.TailKey;
import io.tierlog.objectstore.ObjectStore;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The active controller's work on the bucket: snapshots and deletions. Owned by the loop of one leadership. */
public final class BucketJobs {
    /** The leadership that runs the jobs. */
    public interface Host {
        /** Returns the latest committed image. */
        MetadataImage getImage();

        /** Returns what the image and the leaders' later reports show to be committed. */
        CommittedLog getCommittedLog(PartitionId partitionId);

        void proposeDecision(Consumer<EntryBuilder> decision, Runnable onCommit);

        /** Runs {@code onConfirmed} once it is certain that this controller was the leader after this call. */
        void confirmLeadership(Runnable onConfirmed);

        void haltController(String reason);

        /** Halts because the bucket has a claim of the later {@code generation}, and stops the brokers. */
        void haltForClaim(int generation);

        /** Returns the {@link LogEntry#leadershipId} of the latest committed entry. */
        long getLeadershipId();

        /** Returns whether the entry at {@code index} of the current generation has {@code leadershipId}. */
        boolean containsEntry(long index, long leadershipId);

        /** Returns the encoded deltas from the image at {@code index} to the latest one, or null if the history lacks some. */
        @Nullable
        List<byte[]> listDeltaFrames(long index);

        long getHistoryCapacityBytes();
    }

    /** Creates the jobs of one leadership. */
    public interface Factory {
        BucketJobs createJobs(EventLoop loop, Host host);
    }

    /** A snapshot that takes longer starts the probes of the store. */
    private static final Duration SNAPSHOT_STALL_TIME = Duration.ofSeconds(2);

    private final EventLoop loop;
    private final StoreProbe storeProbe;
    private final SnapshotPublisher publisher;
    private final DeletionJob deletionJob;
    private final BucketMonitor monitor;
    private final HeartbeatWriter heartbeatWriter;
    private final AuditArchiver auditArchiver;
    private final TailSealer tailSealer;
    private final TailDeletionJob tailDeletionJob;
    private final AbortedUploadSearch abortedUploadSearch;
    private final PlaceholderSearch placeholderSearch;
    private final GenerationCheck generationCheck;

    private final Host host;

    /** Creates the jobs; {@code loop} drops its tasks when the leadership ends, which stops them. */
    public BucketJobs(
            NodeEnvironment environment,
            BucketConfig config,
            EventLoop loop,
            Worker worker,
            ObjectStore store,
            BucketMetrics metrics,
            Host host) {
        this.host = host;
        this.loop = loop;
        this.storeProbe = new StoreProbe(loop, () -> writeProbe(store));
        this.generationCheck = new GenerationCheck(loop, store, host, environment.generateId());
        Supplier<Backoff> backoffFactory =
                () -> new Backoff(Duration.ofMillis(250), Duration.ofSeconds(5), environment.random());
        this.publisher = new SnapshotPublisher(
                environment.clock(), config, loop, worker, store, metrics, host, generationCheck, backoffFactory.get());
        this.deletionJob = new DeletionJob(
                environment,
                config,
                loop,
                store,
                metrics,
                host,
                generationCheck,
                backoffFactory,
                publisher::getPublishedIndex);
        this.auditArchiver = new AuditArchiver(loop, worker, store, host, generationCheck, backoffFactory.get());
        this.tailSealer = new TailSealer(loop, store, metrics, host, generationCheck, backoffFactory);
        this.tailDeletionJob = new TailDeletionJob(
                config,
                loop,
                store,
                metrics,
                host,
                generationCheck,
                backoffFactory.get(),
                publisher::getPublishedIndex);
        this.monitor = new BucketMonitor(
                loop,
                worker,
                store,
                generationCheck,
                publisher,
                () -> new Backoff(Duration.ofMillis(20), Duration.ofMillis(200), environment.random()));

        this.heartbeatWriter = new HeartbeatWriter(environment.clock(), loop, store, host, generationCheck, publisher);
        this.placeholderSearch = new PlaceholderSearch(loop, store, host);
        this.abortedUploadSearch = new AbortedUploadSearch(loop, store, host, backoffFactory);
    }

    public void start() {
        publisher.start();
        deletionJob.runBatch();
        monitor.start();
        heartbeatWriter.start();
        placeholderSearch.start();
        tailSealer.sealAbandonedStreams();
        tailDeletionJob.sweepDueStreams();
        probeStore();
    }

    /** Returns what the probes show. They run while acknowledgements rely on the bucket and a job makes no progress. */
    public StoreAccess getStoreAccess() {
        return storeProbe.getAccess();
    }

    private void probeStore() {
        loop.schedule(StoreProbe.TICK_INTERVAL, this::probeStore);
        boolean isStalled = publisher.isPublishingFor(SNAPSHOT_STALL_TIME)
                || monitor.getFailure() != null
                || tailSealer.hasFailedAttempts();
        storeProbe.onTick(isStalled && host.getImage().hasRemoteAcknowledgements());
    }

    private CompletableFuture<?> writeProbe(ObjectStore store) {
        return checkBucket()
                .thenCompose(_ -> store.putObjectIfAbsent(
                        TailKey.formatProbeKey(host.getImage().clusterId()), ByteBuffer.allocate(0)));
    }

    /** Completes on the loop if the bucket is the cluster's. */
    private CompletableFuture<MetadataListing> checkBucket() {
        CompletableFuture<MetadataListing> check = new CompletableFuture<>();
        generationCheck.checkGenerationPromptly(check::complete, check::completeExceptionally);
        return check;
    }

    /** Returns why this controller cannot use the bucket at present, or null. */
    public @Nullable String getFailure() {
        String failure = publisher.getFailure() != null ? publisher.getFailure() : monitor.getFailure();
        return failure != null ? failure : tailSealer.getFailure();
    }

    /**
     * Starts the work on the bucket that must precede the decision of a request with {@code traits}, and returns null if there is none.
     * The future completes on the loop.
     */
    public @Nullable CompletableFuture<Void> prepareRequest(RequestTraits traits) {
        if (traits.awaitsSnapshot()) {
            return publisher.awaitRequiredChanges();
        }
        return traits.surveyedPartition() == null ? null : searchBucket(traits.surveyedPartition());
    }

    private @Nullable CompletableFuture<Void> searchBucket(PartitionId partitionId) {
        CompletableFuture<Void> search = searchAbortedUploads(partitionId);
        Partition partition = host.getImage().getPartition(partitionId);
        if (partition == null
                || partition.state().hasWritableLeader()
                || host.getImage().tail().listUnsealedStreams(partitionId).isEmpty()) {
            return search;
        }
        CompletableFuture<Void> sealing = tailSealer.sealStreams(partitionId);
        return search == null ? sealing : CompletableFuture.allOf(search, sealing);
    }

    private @Nullable CompletableFuture<Void> searchAbortedUploads(PartitionId partitionId) {
        List<OpenUpload> uploads = AbortedUploads.listWithheldUploads(host.getImage(), partitionId);
        if (uploads.isEmpty()) {
            return null;
        }
        // In another bucket every object would seem to be absent.
        return checkBucket().thenCompose(_ -> abortedUploadSearch.keepCompleteObjects(partitionId, uploads));
    }

    /** Notes the records of a committed entry, whose delta has {@code sizeBytes}. */
    public void handleRecords(List<MetadataRecord> records, int sizeBytes) {
        publisher.handleRecords(records, sizeBytes);
        auditArchiver.handleRecords(records);
        if (records.stream().anyMatch(MetadataRecord.TailStreamChanged.class::isInstance)) {
            tailSealer.sealAbandonedStreams();
        }
    }
}
