package io.tierlog.simulation.fuzz;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.Unpooled;
import io.tierlog.metadata.rpc.ControllerRequest;
import io.tierlog.metadata.wire.BrokerMessage;
import io.tierlog.metadata.wire.ControllerMessage;
import io.tierlog.metadata.wire.MessageCodec;
import io.tierlog.simulatedio.FuzzRunner;
import io.tierlog.simulatedio.Mutations;
import io.tierlog.simulation.cluster.SimulatedCluster;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicLong;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.Test;

/** Mutates the messages that the brokers and controllers of a simulated cluster exchange, behind valid checksums. */
class ControllerWireFuzzTest {
    private static final int REPLICATION_PORT = 9142;

    @Test
    void throwsOnlyIoExceptionForMutatedMessages() {
        List<List<byte[]>> framesByType = List.copyOf(recordFrames().values());
        assertThat(framesByType).hasSizeGreaterThanOrEqualTo(10);
        AtomicLong decodedCount = new AtomicLong();
        FuzzRunner.runSeeds(20_000, seed -> {
            RandomGenerator random = new SplittableRandom(seed);
            List<byte[]> frames = framesByType.get(random.nextInt(framesByType.size()));
            byte[] frame = frames.get(random.nextInt(frames.size()));
            byte[] mutated = random.nextInt(8) == 0
                    ? Mutations.mutateBytes(frame, random)
                    : Mutations.mutateBlob(frame, 1 + frame[0], random);
            for (MessageCodec<?> codec : List.of(BrokerMessage.CODEC, ControllerMessage.CODEC)) {
                try {
                    assertThat(codec.decodeFrame(Unpooled.wrappedBuffer(mutated)))
                            .isNotNull();
                    decodedCount.incrementAndGet();
                } catch (IOException _) {
                    // The receiver closes the connection.
                }
            }
        });
        assertThat(decodedCount).as("mutations that reached the values").hasPositiveValue();
    }

    private static SortedMap<String, List<byte[]>> recordFrames() {
        SortedMap<String, List<byte[]>> framesByType = new TreeMap<>();
        SimulatedCluster cluster = new SimulatedCluster(1, 3);
        cluster.getSimulation().getNetwork().setFrameFilter((address, frame) -> {
            if (address.port() != REPLICATION_PORT) {
                framesByType
                        .computeIfAbsent(
                                new String(frame, 1, frame[0], StandardCharsets.US_ASCII), _ -> new ArrayList<>())
                        .add(frame);
            }
            return frame;
        });
        cluster.startAllNodes();
        cluster.waitUntilHealthy();
        cluster.createTopic("events", 3, Map.of("segment.bytes", "65536"));
        cluster.sendToController(new ControllerRequest.DeleteTopic(new UUID(1, 2)));
        cluster.getBroker(1).getNode().crash();
        cluster.getSimulation().runFor(Duration.ofSeconds(2));
        cluster.startAllNodes();
        cluster.waitUntilHealthy();
        return framesByType;
    }
}
