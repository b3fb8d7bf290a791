package io.tierlog.tiering;

import io.tierlog.common.io.NodeEnvironment;
import io.tierlog.metadata.rpc.ControllerClient;
import io.tierlog.storage.RetainedCopies;
import io.tierlog.tiering.compaction.CompactionResources;
import io.tierlog.tiering.compaction.PartitionCompactor;
import io.tierlog.tiering.context.ReadInputs;
import io.tierlog.tiering.context.TieringInputs;
import io.tierlog.tiering.health.RetryPolicy;
import io.tierlog.tiering.health.StoreHealth;
import io.tierlog.tiering.read.ColdReads;
import io.tierlog.tiering.read.PeerReader;
import io.tierlog.tiering.read.ReplicaReader;
import io.tierlog.tiering.retention.LastCopyGuard;
import io.tierlog.tiering.retention.LocalEviction;
import io.tierlog.tiering.retention.RemoteRetention;
import io.tierlog.tiering.scrub.ReplicaScrubber;
import io.tierlog.tiering.scrub.Scrubber;
import io.tierlog.tiering.segment.EarlyCloseBudget;
import io.tierlog.tiering.segment.SegmentCloser;
import io.tierlog.tiering.upload.LeaderUploads;
import io.tierlog.tiering.upload.UploadClient;
import io.tierlog.tiering.upload.UploadResources;
import java.util.concurrent.atomic.LongAdder;

/** Creates the components of each replica's tiering from the services that one broker's shards share. Thread-safe. */
final class PartitionComponents {
    private final ControllerClient controller;
    private final StoreHealth health;
    private final RetryPolicy retryPolicy;
    private final ColdReads coldReads;
    private final UploadResources uploadResources;
    private final UploadClient uploadClient;
    private final Scrubber scrubber;
    private final RetainedCopies retainedCopies;
    private final CompactionResources compaction;
    private final NodeEnvironment environment;
    private final EarlyCloseBudget earlyCloseBudget;
    private final LongAdder evictedBytes;

    PartitionComponents(
            ControllerClient controller,
            StoreHealth health,
            RetryPolicy retryPolicy,
            ColdReads coldReads,
            UploadResources uploadResources,
            UploadClient uploadClient,
            Scrubber scrubber,
            RetainedCopies retainedCopies,
            CompactionResources compaction,
            EarlyCloseBudget earlyCloseBudget,
            NodeEnvironment environment) {
        this.environment = environment;
        this.earlyCloseBudget = earlyCloseBudget;
        this.controller = controller;
        this.health = health;
        this.retryPolicy = retryPolicy;
        this.coldReads = coldReads;
        this.uploadResources = uploadResources;
        this.uploadClient = uploadClient;
        this.scrubber = scrubber;
        this.retainedCopies = retainedCopies;
        this.compaction = compaction;
        this.evictedBytes = environment
                .metrics()
                .createCounter("tiering_evicted_bytes_total", "Bytes of local segments deleted after their upload.");
    }

    ReplicaReader createReader(ReadInputs replica, PeerReader peers) {
        return new ReplicaReader(retryPolicy, health, coldReads, peers, replica);
    }

    SegmentCloser createCloser(TieringInputs replica, Runnable closeListener) {
        return new SegmentCloser(environment.clock(), environment.random(), earlyCloseBudget, replica, closeListener);
    }

    LocalEviction createEviction(TieringInputs replica, SegmentCloser closer) {
        return new LocalEviction(
                new LastCopyGuard(replica, health, retainedCopies, retryPolicy),
                retryPolicy,
                coldReads,
                replica,
                closer,
                evictedBytes);
    }

    ReplicaScrubber createScrubber(TieringInputs replica) {
        return scrubber.createReplicaScrubber(replica);
    }

    LeaderUploads createUploads(TieringInputs replica, int leaderEpoch) {
        return new LeaderUploads(uploadResources, uploadClient, retryPolicy, coldReads, replica, leaderEpoch);
    }

    PartitionCompactor createCompactor(TieringInputs replica, LeaderUploads uploads, int leaderEpoch) {
        return new PartitionCompactor(compaction, uploads.getCompactedUploads(), replica, leaderEpoch);
    }

    RemoteRetention createRetention(TieringInputs replica, int leaderEpoch) {
        return new RemoteRetention(controller, retryPolicy, coldReads, replica, leaderEpoch);
    }
}
