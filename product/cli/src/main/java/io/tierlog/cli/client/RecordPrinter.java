package io.tierlog.cli.client;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonGenerator;
import java.io.Closeable;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.util.Objects;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.header.Header;
import org.jspecify.annotations.Nullable;

/** Streams records as lines of unchanged bytes, or as one JSON array with keys and values decoded as UTF-8. */
final class RecordPrinter implements Closeable {
    private final OutputStream output;
    private final @Nullable JsonGenerator json;
    private final @Nullable String keySeparator;
    private final boolean printPositions;

    RecordPrinter(OutputStream output, boolean useJson, @Nullable String keySeparator, boolean printPositions)
            throws IOException {
        this.output = output;
        this.keySeparator = keySeparator;
        this.printPositions = printPositions;
        json = useJson ? new JsonFactory().createGenerator(output) : null;
        if (json != null) {
            json.writeStartArray();
        }
    }

    void printRecord(ConsumerRecord<byte[], byte[]> record) throws IOException {
        if (json != null) {
            printJson(json, record);
            return;
        }
        if (printPositions) {
            printText(record.partition() + "\t" + record.offset() + "\t" + Instant.ofEpochMilli(record.timestamp())
                    + "\t");
        }
        if (keySeparator != null) {
            output.write(Objects.requireNonNullElse(record.key(), new byte[0]));
            printText(keySeparator);
        }
        output.write(Objects.requireNonNullElse(record.value(), new byte[0]));
        output.write('\n');
    }

    void flushOutput() throws IOException {
        if (json != null) {
            json.flush();
        }
        output.flush();
    }

    @Override
    public void close() throws IOException {
        if (json != null) {
            json.writeEndArray();
            json.writeRaw('\n');
        }
        flushOutput();
    }

    private void printText(String text) throws IOException {
        output.write(text.getBytes(StandardCharsets.UTF_8));
    }

    private static void printJson(JsonGenerator json, ConsumerRecord<byte[], byte[]> record) throws IOException {
        json.writeStartObject();
        json.writeNumberField("partition", record.partition());
        json.writeNumberField("offset", record.offset());
        json.writeNumberField("timestampMs", record.timestamp());
        json.writeStringField("key", decodeText(record.key()));
        json.writeStringField("value", decodeText(record.value()));
        json.writeArrayFieldStart("headers");
        for (Header header : record.headers()) {
            json.writeStartObject();
            json.writeStringField("key", header.key());
            json.writeStringField("value", decodeText(header.value()));
            json.writeEndObject();
        }
        json.writeEndArray();
        json.writeEndObject();
    }

    private static @Nullable String decodeText(byte @Nullable [] bytes) {
        return bytes == null ? null : new String(bytes, StandardCharsets.UTF_8);
    }
}
