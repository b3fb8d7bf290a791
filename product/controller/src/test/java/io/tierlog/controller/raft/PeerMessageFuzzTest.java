package io.tierlog.controller.raft;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.tierlog.common.Endpoint;
import io.tierlog.common.format.FeatureLevels;
import io.tierlog.simulatedio.FuzzRunner;
import io.tierlog.simulatedio.Mutations;
import java.io.IOException;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicLong;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.Test;

class PeerMessageFuzzTest {
    private static final List<PeerMessage> MESSAGES = List.of(
            new PeerMessage.RaftCall(PeerMessage.RaftMethod.APPEND_ENTRIES, "peer", "lineage", new byte[40]),
            new PeerMessage.RaftReply(new byte[300]),
            new PeerMessage.GetReport(),
            new PeerMessage.Join(2),
            new PeerMessage.AddMember(4, new Endpoint("controller-4", 9243)),
            new PeerMessage.Failure("refused"));

    @Test
    void throwsOnlyIoExceptionForMutatedMessages() {
        AtomicLong decodedCount = new AtomicLong();
        FuzzRunner.runSeeds(20_000, seed -> {
            RandomGenerator random = new SplittableRandom(seed);
            byte[] frame = ByteBufUtil.getBytes(new PeerEnvelope(seed, MESSAGES.get(random.nextInt(MESSAGES.size())))
                    .encodeFrame(FeatureLevels.SUPPORTED.maxLevel()));
            int blobIndex = Long.BYTES + 1 + frame[Long.BYTES];
            byte[] mutated = random.nextInt(8) == 0
                    ? Mutations.mutateBytes(frame, random)
                    : Mutations.mutateBlob(frame, blobIndex, random);
            try {
                assertThat(PeerEnvelope.decodeFrame(Unpooled.wrappedBuffer(mutated))
                                .message())
                        .isNotNull();
                decodedCount.incrementAndGet();
            } catch (IOException _) {
                // The receiver closes the connection.
            }
        });
        assertThat(decodedCount).as("mutations that reached the values").hasPositiveValue();
    }
}
