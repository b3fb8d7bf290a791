package io.tierlog.cli.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Base64;
import java.util.HexFormat;
import java.util.Random;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.header.internals.RecordHeader;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RecordPrinterTest {
    @Test
    void printsTextAndNullInTheirOwnFields() throws IOException {
        JsonNode record = printJson("\u00e4\uD83D\uDE9A\uFFFD".getBytes(UTF_8), null);

        assertThat(record.get("key").textValue()).isEqualTo("\u00e4\uD83D\uDE9A\uFFFD");
        assertThat(record.get("value").isNull()).isTrue();
    }

    /** Empty, control characters, a byte order mark, a lone continuation byte, a truncated and an overlong sequence, a surrogate. */
    @ParameterizedTest
    @ValueSource(strings = {"", "000a0d225c", "efbbbf61", "6180", "e282", "c080", "eda080"})
    void keepsTheBytesOfEdgeCases(String hexBytes) throws IOException {
        assertLossless(HexFormat.of().parseHex(hexBytes), HexFormat.of().parseHex(hexBytes));
    }

    @Test
    void keepsRandomBytes() throws IOException {
        Random random = new Random(1);
        for (int index = 0; index < 500; index++) {
            byte[] key = new byte[random.nextInt(4)];
            byte[] value = new byte[random.nextInt(300)];
            random.nextBytes(key);
            random.nextBytes(value);
            assertLossless(key, value);
        }
    }

    private static void assertLossless(byte[] key, byte[] value) throws IOException {
        JsonNode record = printJson(key, value);
        for (JsonNode entry : new JsonNode[] {record, record.get("headers").get(0)}) {
            assertThat(decodeField(entry, "key")).isEqualTo(key);
            assertThat(decodeField(entry, "value")).isEqualTo(value);
        }
    }

    private static byte[] decodeField(JsonNode entry, String name) {
        assertThat(entry.has(name)).isNotEqualTo(entry.has(name + "Base64"));
        return entry.has(name)
                ? entry.get(name).textValue().getBytes(UTF_8)
                : Base64.getDecoder().decode(entry.get(name + "Base64").textValue());
    }

    /** Prints a record whose only header has the same key and value. */
    private static JsonNode printJson(byte[] key, byte[] value) throws IOException {
        var record = new ConsumerRecord<>("events", 0, 0, key, value);
        record.headers().add(new RecordHeader(ByteBuffer.wrap(key), value == null ? null : ByteBuffer.wrap(value)));
        ByteArrayOutputStream output = new ByteArrayOutputStream();
        try (RecordPrinter printer = new RecordPrinter(output, true, null, false)) {
            printer.printRecord(record);
        }
        return new ObjectMapper().readTree(output.toByteArray()).get(0);
    }
}
