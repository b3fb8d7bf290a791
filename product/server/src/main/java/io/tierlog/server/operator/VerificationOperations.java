package io.tierlog.server.operator;

import io.tierlog.common.OffsetRange;
import io.tierlog.common.PartitionId;
import io.tierlog.common.RequestException;
import io.tierlog.common.io.Futures;
import io.tierlog.metadata.MetadataImage;
import io.tierlog.metadata.rpc.ControllerRequest;
import io.tierlog.objectstore.ObjectStoreException;
import io.tierlog.server.api.ShardMetadata;
import io.tierlog.tiering.tail.StreamEnd;
import io.tierlog.tiering.tail.TailUploader;
import io.tierlog.tiering.verify.AuditObjectReader;
import io.tierlog.tiering.verify.BucketReport;
import io.tierlog.tiering.verify.ChainReport;
import io.tierlog.tiering.verify.HistoryVerifier;
import io.tierlog.tiering.verify.SnapshotReport;
import io.tierlog.tiering.verify.TailListing;
import io.tierlog.tiering.verify.TailReport;
import io.tierlog.tiering.verify.TailStep;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.protocol.Errors;

/** Answers the requests of {@code verify} and {@code audit}, so that the commands need no access to the store. Owned by a shard. */
public final class VerificationOperations {
    private final ShardMetadata metadata;
    private final HistoryVerifier verifier;
    private final TailUploader tailUploader;

    public VerificationOperations(ShardMetadata metadata, HistoryVerifier verifier, TailUploader tailUploader) {
        this.tailUploader = tailUploader;
        this.metadata = metadata;
        this.verifier = verifier;
    }

    CompletableFuture<ChainReport> verifyChain(OperatorRequest.VerifyChain request) {
        if (request.topicId() == null) {
            throw new RequestException(Errors.INVALID_REQUEST, "VerifyChain requires the field 'topicId'");
        }
        PartitionId partitionId = new PartitionId(request.topicId(), request.partitionIndex());
        return verifier.verifyChain(partitionId, request.startOffset(), request.limitOffset(), this::confirmImage)
                .thenCompose(report -> recordDamage(partitionId, report).thenApply(_ -> report));
    }

    /** This broker may have no replica. The record makes the replicas keep their copies, and the leader repair the object. */
    private CompletableFuture<Void> recordDamage(PartitionId partitionId, ChainReport report) {
        return CompletableFuture.allOf(report.damage().stream()
                .filter(damage ->
                        damage.kind() == ChainReport.Kind.MISSING || damage.kind() == ChainReport.Kind.CORRUPT)
                .map(damage -> metadata.callController(new ControllerRequest.ReportObjectCheck(
                        partitionId, new OffsetRange(damage.startOffset(), damage.endOffset()), true)))
                .toArray(CompletableFuture<?>[]::new));
    }

    CompletableFuture<BucketReport> inspectBucket(OperatorRequest.InspectBucket request) {
        return translateListingFailure(verifier.inspectBucket(
                metadata.getImage().clusterId(), request.continuationToken(), this::confirmImage));
    }

    CompletableFuture<TailListing> listTailObjects(OperatorRequest.ListTailObjects request) {
        return translateListingFailure(createTailStep().listObjects(request.continuationToken()));
    }

    CompletableFuture<StreamEnd> describeTailStream() {
        return tailUploader.getStreamEnd();
    }

    CompletableFuture<TailReport> verifyTailObjects(OperatorRequest.VerifyTailObjects request) {
        return createTailStep()
                .verifyObjects(
                        new TailListing.Range(request.streamId(), request.startSequence(), request.endSequence()));
    }

    CompletableFuture<SnapshotReport> verifySnapshots() {
        return translateListingFailure(
                verifier.verifySnapshots(metadata.getImage().clusterId()));
    }

    CompletableFuture<AuditObjectReader.NamePage> listAuditObjects(OperatorRequest.ListAuditObjects request) {
        return translateListingFailure(
                createAuditReader().listObjects(request.fromMs(), request.toMs(), request.continuationToken()));
    }

    CompletableFuture<AuditEvents> readAuditObject(OperatorRequest.ReadAuditObject request) {
        return createAuditReader()
                .readEvents(String.valueOf(request.name()))
                .thenApply(AuditEvents::new)
                .exceptionallyCompose(error -> CompletableFuture.failedFuture(new RequestException(
                        Errors.KAFKA_STORAGE_ERROR,
                        "Cannot read the audit object %s: %s"
                                .formatted(
                                        request.name(),
                                        Futures.unwrapCause(error).getMessage()))));
    }

    private TailStep createTailStep() {
        return new TailStep(verifier, metadata.getImage().clusterId(), this::confirmImage);
    }

    private AuditObjectReader createAuditReader() {
        return new AuditObjectReader(verifier, metadata.getImage().clusterId());
    }

    private static <T> CompletableFuture<T> translateListingFailure(CompletableFuture<T> step) {
        return step.exceptionallyCompose(error -> CompletableFuture.failedFuture(
                Futures.unwrapCause(error) instanceof ObjectStoreException failure
                        ? new RequestException(
                                Errors.KAFKA_STORAGE_ERROR, "Cannot list the bucket: " + failure.getMessage())
                        : error));
    }

    /** Thread-safe. */
    private CompletableFuture<MetadataImage> confirmImage() {
        return Futures.startOn(metadata.getEventLoop(), metadata::confirmImage);
    }
}
