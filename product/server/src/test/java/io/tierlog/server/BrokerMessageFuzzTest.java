package io.tierlog.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufOutputStream;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.buffer.UnpooledByteBufAllocator;
import io.tierlog.common.PartitionId;
import io.tierlog.common.format.BatchBlock;
import io.tierlog.common.format.Checksums;
import io.tierlog.common.format.Decoder;
import io.tierlog.common.format.ZstdCodec;
import io.tierlog.coordinator.participant.FirstWrite;
import io.tierlog.coordinator.participant.Loss;
import io.tierlog.coordinator.participant.Outcome;
import io.tierlog.coordinator.participant.ProducerIdentity;
import io.tierlog.coordinator.participant.TransactionCodec;
import io.tierlog.coordinator.participant.TransactionRequest;
import io.tierlog.coordinator.participant.TransactionalWrite;
import io.tierlog.server.group.ForwardedRequest;
import io.tierlog.simulatedio.FuzzRunner;
import io.tierlog.simulatedio.Mutations;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.Test;

/** Mutates the transaction messages, the forwarded group requests and the compressed blocks that a broker receives from other nodes. */
class BrokerMessageFuzzTest {
    private static final PartitionId PARTITION = new PartitionId(new UUID(1, 2), 3);
    private static final ProducerIdentity PRODUCER = new ProducerIdentity(7, (short) 1);
    private static final Outcome OUTCOME = new Outcome(PRODUCER, 5, true, true, false);
    private static final List<TransactionRequest> REQUESTS = List.of(
            new TransactionRequest.Enlist(PARTITION, PARTITION, PRODUCER, new TransactionalWrite("billing", true)),
            new TransactionRequest.Resolve(
                    PARTITION,
                    PARTITION,
                    PRODUCER,
                    5,
                    TransactionRequest.Cause.ROUTINE,
                    Loss.TAIL,
                    new FirstWrite(2, 40)),
            new TransactionRequest.Identify(PARTITION, PARTITION, PRODUCER, 5, new FirstWrite(2, 40)),
            new TransactionRequest.Complete(PARTITION, OUTCOME),
            new TransactionRequest.Persist(PARTITION, PRODUCER, 7, true, false));

    private final UnpooledByteBufAllocator allocator = new UnpooledByteBufAllocator(false);
    private final ZstdCodec codec = new ZstdCodec(allocator);

    @Test
    void decodesOrRefusesMutatedMessages() {
        FuzzRunner.runDecoders(Map.of(
                "transaction request", BrokerMessageFuzzTest::decodeTransactionRequest,
                "transaction response", BrokerMessageFuzzTest::decodeTransactionResponse,
                "forwarded request", BrokerMessageFuzzTest::decodeForwardedRequest,
                "block", this::decodeBlock));
        assertThat(allocator.metric().usedHeapMemory()).isZero();
    }

    private static void decodeTransactionRequest(RandomGenerator random) throws IOException {
        ByteBuf message = Unpooled.buffer();
        TransactionCodec.writeRequest(message, REQUESTS.get(random.nextInt(REQUESTS.size())));
        Decoder.decodeAll("request", mutateBuffer(message, random), TransactionCodec::readRequest);
    }

    private static void decodeTransactionResponse(RandomGenerator random) throws IOException {
        ByteBuf message = Unpooled.buffer();
        TransactionCodec.writeResponse(message, new TransactionRequest.Response("billing", 5, true, OUTCOME));
        Decoder.decodeAll("response", mutateBuffer(message, random), TransactionCodec::readResponse);
    }

    private static void decodeForwardedRequest(RandomGenerator random) throws IOException {
        try (var output = new ByteBufOutputStream(
                Unpooled.buffer().writeByte(2).writeLong(9).writeLong(-5))) {
            output.writeUTF("User:billing");
            output.writeUTF("127.0.0.1");
            ForwardedRequest.decodeFrame(mutateBuffer(output.buffer().writeZero(20), random));
        }
    }

    /** Mutates either the compressed bytes, behind a valid checksum, or the encoded block. */
    private void decodeBlock(RandomGenerator random) throws IOException {
        ByteBuf content = Unpooled.wrappedBuffer(
                random.ints(500, 0, 50).boxed().toList().toString().getBytes(StandardCharsets.UTF_8));
        ByteBuf compressed = codec.compressBytes(content);
        try {
            boolean mutatesContent = random.nextBoolean();
            ByteBuf stored = mutatesContent ? mutateBuffer(compressed, random) : compressed;
            ByteBuf encoded = new BatchBlock(
                            9, 1, 2, 3, 4, content.capacity(), Checksums.computeCrc32c(stored.nioBuffer()), stored)
                    .writeHeader(Unpooled.buffer())
                    .writeBytes(stored);
            BatchBlock block = BatchBlock.readFrom(mutatesContent ? encoded : mutateBuffer(encoded, random));
            ByteBuf batches = block.decodeBatches(codec);
            assertThat(batches.readableBytes()).isEqualTo(block.sizeBytes());
            batches.release();
        } finally {
            compressed.release();
        }
    }

    private static ByteBuf mutateBuffer(ByteBuf buffer, RandomGenerator random) {
        return Unpooled.wrappedBuffer(Mutations.mutateBytes(ByteBufUtil.getBytes(buffer), random));
    }
}
