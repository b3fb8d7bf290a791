package io.tierlog.tiering;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierlog.common.Metrics;
import io.tierlog.metadata.MetadataImage;
import io.tierlog.metadata.rpc.ControllerRequest;
import io.tierlog.objectformat.TailKey;
import io.tierlog.simulatedio.Simulation;
import io.tierlog.tiering.health.StoreHealth;
import io.tierlog.tiering.verify.ChainReport;
import java.io.IOException;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.Test;

/** An object that the cluster deletes while {@code verify} reads it does not count as damaged. */
class ObsoleteDamageTest {
    @Test
    void reportsNoSegmentThatIsPurgedDuringItsVerification() {
        TieringFixture fixture = new TieringFixture(1, 1);
        fixture.writeSegments(0, 2, 1, 100);
        fixture.waitUntilUploaded();
        AtomicReference<MetadataImage> nextImage = new AtomicReference<>(fixture.controller.image);
        String key = fixture.getChain(0).formatSegmentKey(fixture.listEntries(0).getFirst());
        fixture.deleteRecords(0, 1);
        fixture.controller.decideRequest(new ControllerRequest.PurgeTopic(fixture.topicId));
        fixture.store.getBucket().removeObject(key);

        ChainReport report = fixture.simulation.await(fixture.leader
                .tiering
                .getVerifier()
                .verifyChain(
                        fixture.getPartitionId(0),
                        0,
                        Long.MAX_VALUE,
                        () -> CompletableFuture.completedFuture(nextImage.getAndSet(fixture.controller.image))));

        assertThat(report.damage()).isEmpty();
        assertThat(fixture.leader.getMetric("tiering_damaged_responses_total")).isGreaterThan(1);
        assertThat(fixture.leader.tiering.getStatus().damagedObjects()).isEmpty();
    }

    @Test
    void listsNoTailObjectAsDamaged() {
        StoreHealth health =
                new StoreHealth(new Simulation(1).createNode("broker").start().clock(), new Metrics());
        String key = new TailKey(new UUID(1, 1), 1, 1, 0).formatKey();

        health.recordDamage(key, 0, new IOException("The object does not exist"));
        health.recordDamage(key, 0, new IOException("The object does not exist"));

        assertThat(health.getDamagedObjects()).isEmpty();
    }
}
