package io.tierlog.simulation.fuzz;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierlog.metadata.codec.MetadataCodec;
import io.tierlog.simulatedio.FuzzRunner;
import io.tierlog.simulatedio.Mutations;
import io.tierlog.simulation.cluster.SimulatedCluster;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

/** Mutates, behind a valid checksum, the snapshot that controllers keep on their disks and in the bucket. */
class MetadataSnapshotFuzzTest {
    @Test
    void throwsOnlyIllegalArgumentExceptionForMutatedSnapshots() {
        SimulatedCluster cluster = new SimulatedCluster(1, 3);
        cluster.startAllNodes();
        cluster.waitUntilHealthy();
        cluster.createTopic("events", 2, Map.of("segment.bytes", "65536"));
        byte[] snapshot = MetadataCodec.encodeSnapshot(cluster.getImage());
        AtomicLong decodedCount = new AtomicLong();
        FuzzRunner.runSeeds(10_000, seed -> {
            byte[] mutated = Mutations.mutateBlob(snapshot, 0, new SplittableRandom(seed));
            try {
                assertThat(MetadataCodec.decodeSnapshot(mutated)).isNotNull();
                decodedCount.incrementAndGet();
            } catch (IllegalArgumentException _) {
                // The node reports the snapshot as damaged.
            }
        });
        assertThat(decodedCount).as("mutations that reached the values").hasPositiveValue();
    }
}
