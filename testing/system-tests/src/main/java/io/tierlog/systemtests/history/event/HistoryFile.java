package io.tierlog.systemtests.history.event;

import com.fasterxml.jackson.annotation.JsonFormat;
import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.SerializationFeature;
import java.io.BufferedInputStream;
import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;

/**
 * A history on disk: gzip-compressed text that {@code zgrep} can search. The first line is the format version. Each
 * further line is the name of an {@link Event} and its components, as two JSON values.
 */
public final class HistoryFile {
    private static final int FORMAT_VERSION = 2;
    private static final int BUFFER_BYTES = 1 << 16;
    private static final ObjectMapper JSON = new ObjectMapper().disable(SerializationFeature.FLUSH_AFTER_WRITE_VALUE);
    private static final Map<String, Class<?>> EVENT_TYPES = Stream.of(
                    Event.class, Event.Call.class, Event.KeyEvent.class, Event.TransactionEvent.class)
            .flatMap(type -> Stream.of(type.getPermittedSubclasses()))
            .filter(Class::isRecord)
            .collect(Collectors.toMap(Class::getSimpleName, type -> type));

    static {
        EVENT_TYPES
                .values()
                .forEach(
                        type -> JSON.configOverride(type).setFormat(JsonFormat.Value.forShape(JsonFormat.Shape.ARRAY)));
    }

    private HistoryFile() {}

    /** Passes each event of {@code file} to {@code consumer}, in the order of writing. */
    public static void readEvents(Path file, Consumer<Event> consumer) throws IOException {
        try (InputStream input = new BufferedInputStream(Files.newInputStream(file));
                JsonParser parser = JSON.createParser(new GZIPInputStream(input, BUFFER_BYTES))) {
            if (parser.nextToken() != JsonToken.VALUE_NUMBER_INT || parser.getIntValue() != FORMAT_VERSION) {
                throw new IOException("%s has version=%s, but this program reads version=%d"
                        .formatted(file, parser.getText(), FORMAT_VERSION));
            }
            while (parser.nextToken() != null) {
                Class<?> type = EVENT_TYPES.get(parser.getText());
                if (type == null) {
                    throw new IOException("%s has the unknown event '%s'".formatted(file, parser.getText()));
                }
                parser.nextToken();
                consumer.accept((Event) JSON.readValue(parser, type));
            }
        }
    }

    /** Appends events to a new file, from any thread. */
    public static final class Writer implements Closeable {
        private final JsonGenerator generator;

        public Writer(Path file) throws IOException {
            generator = JSON.createGenerator(
                    new GZIPOutputStream(Files.newOutputStream(file, StandardOpenOption.CREATE_NEW), BUFFER_BYTES));
            generator.setRootValueSeparator(null);
            generator.writeRaw(FORMAT_VERSION + "\n");
        }

        public synchronized void writeEvent(Event event) throws IOException {
            generator.writeString(event.getClass().getSimpleName());
            JSON.writeValue(generator, event);
            generator.writeRaw('\n');
        }

        @Override
        public synchronized void close() throws IOException {
            generator.close();
        }
    }
}
