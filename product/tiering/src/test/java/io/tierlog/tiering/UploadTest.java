package io.tierlog.tiering;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierlog.metadata.DeferredDeletion;
import io.tierlog.metadata.rpc.ControllerRequest;
import io.tierlog.objectformat.ObjectKeys;
import io.tierlog.simulatedio.SimulatedObjectStore;
import io.tierlog.simulatedio.Simulation;
import io.tierlog.simulatedio.StoreCall.Operation;
import io.tierlog.simulatedio.StoreFault;
import io.tierlog.storage.LocalSegment;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class UploadTest {
    private final TieringFixture fixture = new TieringFixture(1, 2, "local.retention.ms=0");
    private final Simulation simulation = fixture.simulation;
    private final SimulatedObjectStore store = fixture.store;

    @Test
    void sendsOnlyProbesDuringAnOutage() {
        int partitionCount = 40;
        TieringFixture fixture = new TieringFixture(1, partitionCount);
        fixture.store.setOutage(true);
        for (int partition = 0; partition < partitionCount; partition++) {
            fixture.writeSegments(partition, 1, 1, 100);
        }
        fixture.simulation.runFor(Duration.ofSeconds(5));
        long previousCallCount = fixture.store.getCallCount(Operation.PUT);

        fixture.simulation.runFor(Duration.ofSeconds(10));
        assertThat(fixture.store.getCallCount(Operation.PUT) - previousCallCount)
                .isBetween(10L, 41L);

        fixture.store.setOutage(false);
        fixture.simulation.runFor(Duration.ofSeconds(5));
        for (int partition = 0; partition < partitionCount; partition++) {
            assertThat(fixture.getRemoteLog(partition).endOffset()).isEqualTo(1);
        }
    }

    /** With the bound on the transferred bytes in {@code SlowStoreTest}, this bounds the time for a backlog on a slow store. */
    @Test
    void repeatsTimedOutUploadsWithinASecond() {
        int partitionCount = 3;
        Duration callTimeout = Duration.ofSeconds(17);
        TieringFixture fixture = new TieringFixture(1, partitionCount);
        AtomicInteger putCount = new AtomicInteger();
        fixture.store.setCallTimeout(callTimeout);
        fixture.store.setFaultInjector(
                call -> call.operation() == Operation.PUT && putCount.incrementAndGet() <= partitionCount
                        ? StoreFault.HANG
                        : StoreFault.NONE);
        for (int partition = 0; partition < partitionCount; partition++) {
            fixture.writeSegments(partition, 1, 1, 100);
        }
        fixture.simulation.runUntil(() -> putCount.get() == partitionCount);

        fixture.simulation.runFor(callTimeout.plusSeconds(1));

        assertThat(putCount).hasValue(2 * partitionCount);
        for (int partition = 0; partition < partitionCount; partition++) {
            assertThat(fixture.getRemoteLog(partition).endOffset()).isEqualTo(1);
        }
    }

    @Test
    void usesOnePutForSmallSegmentsAndPartsForLargeOnes() {
        fixture.writeSegments(0, 1, 2, 100);
        fixture.writeSegments(1, 1, 40, 500);
        fixture.waitUntilEvicted();
        assertThat(store.getCallCount(Operation.PUT)).isEqualTo(1);
        assertThat(store.getCallCount(Operation.COMPLETE_MULTIPART)).isEqualTo(1);
        assertThat(store.getCallCount(Operation.UPLOAD_PART)).isGreaterThan(10);
        fixture.checkHistory(0, 1000);
        fixture.checkHistory(1, 1000);
    }

    @Test
    void uploadsOnlyClosedSegmentsWhollyBelowTheHighWatermark() {
        fixture.appendRecord(0, 100);
        fixture.leader.commitLog(0);
        simulation.runFor(Duration.ofSeconds(5));
        fixture.appendRecord(0, 100);
        fixture.leader.closeSegment(0);
        simulation.runFor(Duration.ofSeconds(5));
        assertThat(store.getBucket().getKeys()).isEmpty();

        fixture.leader.commitLog(0);
        simulation.runUntil(() -> fixture.getRemoteLog(0).endOffset() == 2, Duration.ofSeconds(1));
    }

    @Test
    void uploadsTheLastOfManyLogsThatChangeContinuously() {
        int partitionCount = 400;
        int lastPartition = partitionCount - 1;
        TieringFixture fixture = new TieringFixture(1, partitionCount);
        fixture.appendRecord(lastPartition, 100);
        fixture.leader.closeSegment(lastPartition);
        fixture.simulation.runFor(Duration.ofSeconds(5));

        for (int round = 0; round < 25; round++) {
            fixture.leader.runOnShard(
                    () -> fixture.leader.tieredLogs.subList(0, lastPartition).forEach(PartitionTiering::onLogChanged));
            if (round == 0) {
                fixture.leader.commitLog(lastPartition);
            }
            fixture.simulation.runFor(Duration.ofMillis(20));
        }
        assertThat(fixture.getRemoteLog(lastPartition).endOffset()).isEqualTo(1);
    }

    @Test
    void uploadsASegmentThatAMarkerClosedOnlyWhenTheMarkerIsCommitted() {
        fixture.appendRecord(0, 100);
        fixture.leader.commitLog(0);
        fixture.commitsEpochMarkers = false;
        fixture.changeEpoch(false);
        simulation.runFor(Duration.ofSeconds(5));
        assertThat(store.getBucket().getKeys()).isEmpty();
        fixture.leader.runOnShard(fixture.leader.tieredLogs.getFirst()::onEpochMarkerCommitted);
        fixture.waitUntilEvicted();
    }

    @Test
    void recordsEveryObjectBeforeItIsWritten() {
        store.addCallListener(call -> {
            if (call.operation() != Operation.GET) {
                assertThat(fixture.getRemoteLog(0).openUploads())
                        .contains(ObjectKeys.parseKey(call.key()).upload());
            }
        });
        fixture.writeSegments(0, 20, 8, 400);
        fixture.waitUntilEvicted();
        assertThat(fixture.getRemoteLog(0).pages()).isNotEmpty();
    }

    @Test
    void drainsALongBacklogWithoutRepeatingFinishedUploads() {
        store.setOutage(true);
        fixture.writeSegments(0, 2000, 1, 10);
        simulation.runFor(Duration.ofSeconds(10));
        assertThat(fixture.leader.logs.getFirst().getStartOffset()).isZero();
        assertThat(fixture.leader.tieredLogs.getFirst().getBacklogAgeMs()).isGreaterThan(9_000);
        assertThat(fixture.leader.tiering.getStatus().storeFailing()).isTrue();

        store.setOutage(false);
        AtomicInteger callCount = new AtomicInteger();
        List<String> writtenKeys = new ArrayList<>();
        store.setFaultInjector(call -> {
            if (!call.key().endsWith(".segment")) {
                return StoreFault.NONE;
            }
            if (callCount.incrementAndGet() % 5 == 0) {
                return StoreFault.UNAVAILABLE;
            }
            writtenKeys.add(call.key());
            return StoreFault.NONE;
        });
        simulation.runUntil(() -> fixture.getRemoteLog(0).endOffset() == 2000, Duration.ofSeconds(60));
        assertThat(writtenKeys).hasSize(2000);
        store.clearFaults();
        fixture.waitUntilEvicted();
        assertThat(fixture.getRemoteLog(0).segments()).hasSizeLessThan(6);
        assertThat(fixture.leader.tieredLogs.getFirst().getBacklogAgeMs()).isZero();
        fixture.checkHistory(0, 1000);
    }

    @Test
    void continuesOtherPartitionsWhileAllUploadsOfOneHang() {
        store.holdCalls(call -> ObjectKeys.parseKey(call.key()).partitionId().index() == 0);
        fixture.writeSegments(0, 100, 8, 400);
        fixture.writeSegments(1, 30, 8, 400);
        simulation.runUntil(() -> fixture.getRemoteLog(1).endOffset() == 240);
        assertThat(fixture.getRemoteLog(0).endOffset()).isZero();
        store.clearFaults();
        fixture.waitUntilEvicted();
    }

    @ParameterizedTest
    @EnumSource(names = {"LOSE_REQUEST", "LOSE_RESPONSE", "APPLY_LATE"})
    void repeatsOnlyTheCommitWhenItsOutcomeIsUnknown(TestController.Fault fault) {
        AtomicInteger commitCount = new AtomicInteger();
        fixture.controller.faultInjector = request ->
                request instanceof ControllerRequest.CommitSegment && commitCount.getAndIncrement() == 0
                        ? fault
                        : TestController.Fault.NONE;
        fixture.writeSegments(0, 3, 2, 100);
        fixture.waitUntilEvicted();
        simulation.runFor(Duration.ofSeconds(10));
        assertThat(store.getCallCount(Operation.PUT)).isEqualTo(3);
        assertThat(fixture.getRemoteLog(0).segments()).hasSize(3);
        fixture.checkHistory(0, 1000);
    }

    @Test
    void keepsTheBytesOfAnObjectWhenADuplicatePutArrivesLate() {
        store.setLateApplyDelay(Duration.ofSeconds(30), Duration.ofSeconds(30));
        store.failNextCall(Operation.PUT, StoreFault.APPLY_LATE);
        fixture.writeSegments(0, 1, 3, 100);
        fixture.waitUntilEvicted();
        String key = store.getBucket().getKeys().first();
        byte[] committedBytes = store.getBucket().findObject(key);
        simulation.runFor(Duration.ofMinutes(1));
        assertThat(store.getBucket().findObject(key)).isEqualTo(committedBytes);
        assertThat(store.getBucket().getKeys()).containsExactly(key);
        assertThat(fixture.getRemoteLog(0).deferredDeletions())
                .extracting(DeferredDeletion::object)
                .containsExactly(ObjectKeys.parseKey(key).upload());
        fixture.checkHistory(0, 1000);
    }

    @Test
    void abortsAKeyUnderWhichAnUnknownMultipartUploadMayExist() {
        store.failNextCall(Operation.CREATE_MULTIPART, StoreFault.LOSE_RESPONSE);
        fixture.writeSegments(0, 1, 20, 400);
        fixture.waitUntilEvicted();
        assertThat(store.getBucket().getOpenUploads())
                .singleElement()
                .satisfies(upload -> assertThat(
                                fixture.controller.image.deletionQueue().abortedObjectIds())
                        .contains(ObjectKeys.parseKey(upload.key()).upload().objectId()));
        fixture.checkHistory(0, 1000);
    }

    @Test
    void releasesTheSlotsOfUploadsThatTheControllerRefuses() {
        TieringFixture fixture = new TieringFixture(1, 4);
        fixture.controller.faultInjector = request -> request instanceof ControllerRequest.BeginUpload begin
                        && begin.partitionId().index() < 3
                ? TestController.Fault.REFUSE
                : TestController.Fault.NONE;
        for (int partition = 0; partition < 4; partition++) {
            fixture.writeSegments(partition, 30, 1, 10);
            fixture.simulation.runFor(Duration.ofSeconds(1));
        }

        fixture.simulation.runUntil(() -> fixture.getRemoteLog(3).endOffset() == 30, Duration.ofSeconds(30));
        assertThat(fixture.leader.getMetric("tiering_retried_failures_total")).isPositive();

        fixture.controller.faultInjector = _ -> TestController.Fault.NONE;
        fixture.waitUntilUploaded();
    }

    @Test
    void neverUploadsADamagedSegment() {
        fixture.controller.faultInjector = _ -> TestController.Fault.LOSE_REQUEST;
        fixture.writeSegments(0, 1, 3, 100);
        simulation.runFor(Duration.ofSeconds(15));
        LocalSegment segment = fixture.leader.logs.getFirst().getSegments().getFirst();
        fixture.leader.node.getDisk().corruptFile(segment.getPath(), 300);
        fixture.controller.faultInjector = _ -> TestController.Fault.NONE;
        simulation.runFor(Duration.ofSeconds(30));
        assertThat(segment.isDamaged()).isTrue();
        assertThat(store.getBucket().getKeys()).isEmpty();
        assertThat(fixture.getRemoteLog(0).openUploads()).isEmpty();
    }

    @Test
    void startsANewPageWhenTheLastOneCannotBeRead() {
        fixture.writeSegments(0, 6, 1, 10);
        fixture.waitUntilEvicted();
        store.getBucket()
                .corruptObject(
                        fixture.getChain(0)
                                .formatPageKey(fixture.getRemoteLog(0).pages().getFirst()),
                        60);
        fixture.changeEpoch(true);
        fixture.writeSegments(0, 6, 1, 10);
        simulation.runUntil(() -> fixture.getRemoteLog(0).pages().size() == 2);
    }
}
