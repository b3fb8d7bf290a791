package io.tierlog.cli.client;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonGenerator;
import java.io.Closeable;
import java.io.IOException;
import java.io.OutputStream;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.util.Objects;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.header.Header;
import org.apache.kafka.common.header.internals.RecordHeader;
import org.apache.kafka.common.utils.Utils;
import org.jspecify.annotations.Nullable;

/** Streams records as lines of unchanged bytes, or as one JSON array from which every byte can be recovered. */
final class RecordPrinter implements Closeable {
    /** The bytes of a header's key until {@link Header#key} is called, which replaces those that are not UTF-8. */
    private static final VarHandle HEADER_KEY_BUFFER = findHeaderKeyBuffer();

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
        printBytesField(json, "key", record.key());
        printBytesField(json, "value", record.value());
        json.writeArrayFieldStart("headers");
        for (Header header : record.headers()) {
            json.writeStartObject();
            printBytesField(json, "key", getKeyBytes(header));
            printBytesField(json, "value", header.value());
            json.writeEndObject();
        }
        json.writeEndArray();
        json.writeEndObject();
    }

    /** Prints the field {@code name} if {@code bytes} are null or UTF-8, and otherwise that name with the suffix {@code Base64}. */
    private static void printBytesField(JsonGenerator json, String name, byte @Nullable [] bytes) throws IOException {
        if (bytes == null) {
            json.writeNullField(name);
            return;
        }
        try {
            json.writeStringField(
                    name,
                    StandardCharsets.UTF_8
                            .newDecoder()
                            .decode(ByteBuffer.wrap(bytes))
                            .toString());
        } catch (CharacterCodingException _) {
            json.writeBinaryField(name + "Base64", bytes);
        }
    }

    private static byte[] getKeyBytes(Header header) {
        ByteBuffer keyBuffer = (ByteBuffer) HEADER_KEY_BUFFER.get((RecordHeader) header);
        return keyBuffer == null ? header.key().getBytes(StandardCharsets.UTF_8) : Utils.toArray(keyBuffer);
    }

    private static VarHandle findHeaderKeyBuffer() {
        try {
            return MethodHandles.privateLookupIn(RecordHeader.class, MethodHandles.lookup())
                    .findVarHandle(RecordHeader.class, "keyBuffer", ByteBuffer.class);
        } catch (ReflectiveOperationException e) {
            throw new LinkageError("RecordHeader of this kafka-clients version has no field keyBuffer", e);
        }
    }
}
