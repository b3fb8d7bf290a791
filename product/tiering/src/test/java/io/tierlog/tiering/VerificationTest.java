package io.tierlog.tiering;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import io.tierlog.metadata.MetadataImage;
import io.tierlog.metadata.OpenUpload;
import io.tierlog.metadata.Partition;
import io.tierlog.metadata.RemoteLog;
import io.tierlog.metadata.Topic;
import io.tierlog.objectformat.ObjectKeys;
import io.tierlog.simulatedio.SimulatedBucket;
import io.tierlog.simulatedio.StoreCall.Operation;
import io.tierlog.simulatedio.StoreFault;
import io.tierlog.tiering.verify.BucketReport;
import io.tierlog.tiering.verify.BucketReport.IncompleteUpload;
import io.tierlog.tiering.verify.BucketReport.UploadState;
import io.tierlog.tiering.verify.ChainReport;
import io.tierlog.tiering.verify.ChainReport.Damage;
import io.tierlog.tiering.verify.ChainReport.Kind;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class VerificationTest {
    private static final int SEGMENT_COUNT = 40;

    private final TieringFixture fixture = new TieringFixture(1, 1, "local.retention.ms=0");
    private final SimulatedBucket bucket = fixture.store.getBucket();
    private Supplier<MetadataImage> imageSource = () -> fixture.controller.image;

    @BeforeEach
    void writeHistory() {
        fixture.writeSegments(0, SEGMENT_COUNT, 5, 300);
        fixture.waitUntilEvicted();
    }

    private List<ChainReport> verifyChain() {
        List<ChainReport> reports = new ArrayList<>();
        long offset = 0;
        long limitOffset = Long.MAX_VALUE;
        while (offset < limitOffset) {
            ChainReport report = fixture.simulation.await(fixture.leader
                    .tiering
                    .getVerifier()
                    .verifyChain(
                            fixture.getPartitionId(0),
                            offset,
                            limitOffset,
                            () -> CompletableFuture.completedFuture(imageSource.get())));
            reports.add(report);
            offset = report.nextOffset();
            limitOffset = report.limitOffset();
        }
        return reports;
    }

    private List<Damage> findDamage() {
        return verifyChain().stream()
                .flatMap(report -> report.damage().stream())
                .toList();
    }

    private BucketReport inspectBucket() {
        return fixture.simulation.await(fixture.leader
                .tiering
                .getVerifier()
                .inspectBucket(
                        fixture.controller.image.clusterId(),
                        null,
                        () -> CompletableFuture.completedFuture(imageSource.get())));
    }

    private String getSegmentKey(int index) {
        return fixture.getChain(0).formatSegmentKey(fixture.listEntries(0).get(index));
    }

    @Test
    void readsEverySegmentAndIgnoresDamagedResponses() {
        fixture.store.setFaultProbability(StoreFault.CORRUPT_RESPONSE, 0.1);
        fixture.store.setFaultProbability(StoreFault.TRUNCATE_RESPONSE, 0.1);
        List<ChainReport> reports = verifyChain();
        assertThat(reports).allMatch(report -> report.damage().isEmpty());
        assertThat(reports.stream().mapToInt(ChainReport::segmentCount).sum()).isEqualTo(SEGMENT_COUNT);
        assertThat(inspectBucket().unknownKeys()).isEmpty();
    }

    @Test
    void reportsEachKindOfDamageAlthoughTheChunksAreCached() {
        fixture.checkHistory(0, 1000);
        List<String> keys = List.of(getSegmentKey(0), getSegmentKey(1), getSegmentKey(2), getSegmentKey(39));
        bucket.corruptObject(keys.get(0), 700);
        bucket.truncateObject(keys.get(1), 100);
        bucket.removeObject(keys.get(2));
        bucket.corruptObject(keys.get(3), bucket.findObject(keys.get(3)).length - 30);
        String pageKey = fixture.getChain(0)
                .formatPageKey(fixture.getRemoteLog(0).pages().get(1));
        bucket.corruptObject(pageKey, 70);
        assertThat(findDamage())
                .extracting(Damage::kind, Damage::key)
                .containsExactly(
                        tuple(Kind.CORRUPT, keys.get(0)),
                        tuple(Kind.CORRUPT, keys.get(1)),
                        tuple(Kind.MISSING, keys.get(2)),
                        tuple(Kind.CORRUPT, pageKey),
                        tuple(Kind.CORRUPT, keys.get(3)));
    }

    @Test
    void reportsAStoreOutageAsUnreadable() {
        fixture.store.setOutage(true);
        assertThat(findDamage()).isNotEmpty().allMatch(damage -> damage.kind() == Kind.UNREADABLE);
    }

    @Test
    void reportsAHoleInTheChain() {
        MetadataImage image = fixture.controller.image;
        Topic topic = image.getTopic(fixture.topicId);
        RemoteLog log = fixture.getRemoteLog(0);
        RemoteLog brokenLog = RemoteLog.EMPTY.withChanges(copy -> {
            copy.endOffset = log.endOffset();
            copy.pages = log.pages();
            copy.segments = log.segments().subList(1, log.segments().size());
            copy.epochs = log.epochs();
        });
        Topic brokenTopic = new Topic(
                topic.topicId(),
                topic.name(),
                topic.config(),
                List.of(new Partition(topic.partitions().getFirst().state(), brokenLog)));
        imageSource = () -> image.withPlacement(image.brokers(), image.topics().plus(topic.topicId(), brokenTopic));
        assertThat(findDamage())
                .extracting(Damage::kind, Damage::startOffset)
                .containsExactly(
                        tuple(Kind.BROKEN_CHAIN, log.segments().getFirst().startOffset()));
    }

    @Test
    void doesNotReportWhatRetentionDeletesMeanwhile() {
        MetadataImage initialImage = fixture.controller.image;
        List<String> keys = IntStream.range(0, 15).mapToObj(this::getSegmentKey).toList();
        fixture.deleteRecords(0, 15 * 5);
        assertThat(inspectBucket().queuedObjectCount()).isGreaterThanOrEqualTo(15);
        assertThat(inspectBucket().unknownKeys()).isEmpty();
        keys.forEach(bucket::removeObject);
        Iterator<MetadataImage> staleImages = List.of(initialImage).iterator();
        imageSource = () -> staleImages.hasNext() ? staleImages.next() : fixture.controller.image;
        assertThat(findDamage()).isEmpty();
    }

    @Test
    void reportsUnknownObjectsAndIncompleteUploads() {
        UUID clusterId = fixture.controller.image.clusterId();
        String strayKey = ObjectKeys.formatKey(
                clusterId, fixture.getPartitionId(0), new OpenUpload(OpenUpload.Kind.SEGMENT, new UUID(5, 5), 0, 5));
        bucket.putObject(strayKey, new byte[1]);
        fixture.simulation.await(fixture.store.createClient().createMultipartUpload(strayKey));
        fixture.store.holdCalls(call -> call.operation() == Operation.COMPLETE_MULTIPART);
        fixture.writeSegments(0, 1, 20, 300);
        fixture.simulation.runUntil(() -> fixture.store.getHeldCallCount() == 1);
        BucketReport report = inspectBucket();
        assertThat(report.unknownKeys()).containsExactly(strayKey);
        assertThat(report.incompleteUploads())
                .extracting(IncompleteUpload::state)
                .containsExactlyInAnyOrder(UploadState.ORPHANED, UploadState.IN_PROGRESS);
    }
}
