package io.tierlog.controller.bucket;

import io.tierlog.common.Backoff;
import io.tierlog.common.io.EventLoop;
import io.tierlog.common.io.NodeEnvironment;
import io.tierlog.common.io.Worker;
import io.tierlog.metadata.MetadataImage;
import io.tierlog.metadata.MetadataRecord;
import io.tierlog.metadata.decision.EntryBuilder;
import io.tierlog.objectstore.ObjectStore;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** The active controller's work on the bucket: snapshots and deletions. Owned by the loop of one leadership. */
public final class BucketJobs {
    /** The leadership that runs the jobs. */
    public interface Host {
        /** Returns the latest committed image. */
        MetadataImage getImage();

        void proposeDecision(Consumer<EntryBuilder> decision, Runnable onCommit);

        /** Runs {@code onConfirmed} once it is certain that this controller was the leader after this call. */
        void confirmLeadership(Runnable onConfirmed);

        void haltController(String reason);
    }

    /** Creates the jobs of one leadership. */
    public interface Factory {
        BucketJobs createJobs(EventLoop loop, Host host);
    }

    private final SnapshotPublisher publisher;
    private final DeletionJob deletionJob;

    /** Creates the jobs; {@code loop} drops its tasks when the leadership ends, which stops them. */
    public BucketJobs(
            NodeEnvironment environment,
            BucketConfig config,
            EventLoop loop,
            Worker worker,
            ObjectStore store,
            BucketMetrics metrics,
            Host host) {
        GenerationCheck generationCheck = new GenerationCheck(loop, store, host);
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
    }

    public void start() {
        publisher.publishSnapshot();
        deletionJob.runBatch();
    }

    /** Notes the records of a committed entry. */
    public void handleRecords(List<MetadataRecord> records) {
        publisher.handleRecords(records);
    }
}
