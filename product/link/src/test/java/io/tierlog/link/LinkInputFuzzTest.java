package io.tierlog.link;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.tierlog.common.RequestException;
import io.tierlog.common.format.RecordBatches;
import io.tierlog.simulatedio.FuzzRunner;
import io.tierlog.simulatedio.Mutations;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.config.types.Password;
import org.apache.kafka.common.record.TimestampType;
import org.apache.kafka.common.record.internal.ControlRecordType;
import org.apache.kafka.common.record.internal.EndTransactionMarker;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.apache.kafka.common.security.JaasContext;
import org.apache.kafka.common.utils.Utils;
import org.junit.jupiter.api.Test;

/** Mutates what a link gets from its source and from the operator. */
class LinkInputFuzzTest {
    private static final long BASE_OFFSET = 10;
    private static final String SECRET = "hunter2";
    private static final String LOGIN =
            "org.apache.kafka.common.security.scram.ScramLoginModule required username=link password=\"a\\\"%s\" tokenauth='false';"
                    .formatted(SECRET);

    @Test
    void convertsOrRefusesMutatedBatches() {
        List<byte[]> batches = new ArrayList<>();
        SimpleRecord record = new SimpleRecord(1000, Utils.utf8("key"), Utils.utf8("value"));
        for (Compression compression : List.of(
                Compression.NONE,
                Compression.gzip().build(),
                Compression.lz4().build(),
                Compression.snappy().build())) {
            batches.add(Utils.toArray(MemoryRecords.withTransactionalRecords(
                            BASE_OFFSET, compression, 5, (short) 1, 0, 3, record, record, record)
                    .buffer()));
            batches.add(Utils.toArray(MemoryRecords.withRecords(
                            RecordBatch.MAGIC_VALUE_V1,
                            BASE_OFFSET,
                            compression,
                            TimestampType.CREATE_TIME,
                            record,
                            record)
                    .buffer()));
        }
        batches.add(Utils.toArray(MemoryRecords.withEndTransactionMarker(
                        BASE_OFFSET, 1000, 3, 5, (short) 1, new EndTransactionMarker(ControlRecordType.COMMIT, 1))
                .buffer()));

        FuzzRunner.runDecoders(Map.of(
                "batch", random -> convertMutation(batches.get(random.nextInt(batches.size())), random)));
    }

    @Test
    void acceptsOnlyALoginThatKafkaParses() {
        FuzzRunner.runDecoders(Map.of("login", random -> {
            String login = new String(Mutations.mutateBytes(Utils.utf8(LOGIN), random), StandardCharsets.UTF_8);
            try {
                SourceSettings.validateSettings(
                        Map.of("security.protocol", "SASL_SSL", "sasl.mechanism", "PLAIN", "sasl.jaas.config", login));
            } catch (RequestException refusal) {
                assertThat(refusal).message().doesNotContain(SECRET);
                throw new IOException(refusal);
            }
            // The errors of Kafka's parser quote its input.
            assertThatCode(() -> JaasContext.loadClientContext(Map.of("sasl.jaas.config", new Password(login))))
                    .as(login)
                    .doesNotThrowAnyException();
        }));
    }

    private static void convertMutation(byte[] batch, RandomGenerator random) throws IOException {
        byte[] mutated = Mutations.mutateBytes(batch, random);
        if (mutated.length >= RecordBatches.HEADER_BYTES && mutated[RecordBatches.MAGIC_INDEX] == RecordBatches.MAGIC) {
            RecordBatches.updateLengthAndCrc(Unpooled.wrappedBuffer(mutated));
        }
        long startOffset = BASE_OFFSET + random.nextInt(-2, 3);
        long highWatermark = 1L << 33;
        List<ByteBuf> buffers;
        try {
            buffers = BatchConverter.convertBatches(
                    MemoryRecords.readableRecords(ByteBuffer.wrap(mutated)), startOffset, highWatermark);
        } catch (RuntimeException refusal) {
            // Kafka's codecs catch this error, which ends a broker.
            assertThat(refusal.getCause() instanceof OutOfMemoryError)
                    .as("%s", refusal)
                    .isFalse();
            throw new IOException(refusal);
        }
        ByteBuf converted = Unpooled.copiedBuffer(buffers.toArray(ByteBuf[]::new));
        // A follower refuses what this check refuses.
        assertThatCode(() -> assertThat(RecordBatches.verifyBatches(converted, startOffset, RecordBatches.ANY_EPOCH))
                        .isLessThanOrEqualTo(highWatermark))
                .doesNotThrowAnyException();
    }
}
