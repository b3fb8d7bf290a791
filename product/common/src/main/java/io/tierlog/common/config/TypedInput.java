package io.tierlog.common.config;

import java.io.IOException;
import java.io.StringReader;
import java.nio.charset.CharacterCodingException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Map;
import java.util.Properties;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** Reads the text files and paths that people write. No error message quotes a file's contents, which may be secret. */
public final class TypedInput {
    private TypedInput() {}

    /** Returns the text of a UTF-8 file; throws {@link ConfigException}, whose message starts with {@code description}. */
    public static String readText(String description, Path file) {
        String encodingMessage = "%s %s is not encoded in UTF-8; save it as UTF-8".formatted(description, file);
        try {
            String text = Files.readString(file);
            // ASCII text in UTF-16 is valid UTF-8 too.
            if (text.indexOf('\0') >= 0) {
                throw new ConfigException(encodingMessage);
            }
            return removeByteOrderMark(text);
        } catch (NoSuchFileException e) {
            throw new ConfigException("%s %s does not exist".formatted(description, file), e);
        } catch (CharacterCodingException e) {
            throw new ConfigException(encodingMessage, e);
        } catch (IOException e) {
            throw new ConfigException("%s %s cannot be read: %s".formatted(description, file, e), e);
        }
    }

    public static String removeByteOrderMark(String text) {
        return text.replaceFirst("^\uFEFF", "");
    }

    /** Returns the stripped values of a properties file; as in Kafka's tools, the last value of a repeated key counts. */
    public static Map<String, String> readProperties(String description, Path file) {
        Map<String, String> values = new TreeMap<>();
        visitProperties(description, file, values::put);
        return values;
    }

    /** Like {@link #readProperties}, but refuses a key that has two different values. */
    public static Map<String, String> readUniqueProperties(String description, Path file) {
        Map<String, String> values = new TreeMap<>();
        visitProperties(description, file, (key, value) -> {
            if (!value.equals(values.computeIfAbsent(key, _ -> value))) {
                throw new ConfigException("%s %s sets %s twice, to different values; remove one of the lines"
                        .formatted(description, file, key));
            }
        });
        return values;
    }

    /** Throws {@link IllegalArgumentException} for a path that only a shell would expand. */
    public static Path parsePath(String text) {
        if (text.startsWith("~")) {
            throw new IllegalArgumentException("~ is not expanded to a home directory here; write the absolute path");
        }
        return Path.of(text);
    }

    private static void visitProperties(String description, Path file, BiConsumer<String, String> visitor) {
        String text = readText(description, file);
        @SuppressWarnings("serial")
        Properties parser = new Properties() {
            @Override
            public synchronized @Nullable Object put(Object key, Object value) {
                visitor.accept((String) key, ((String) value).strip());
                return null;
            }
        };
        try {
            parser.load(new StringReader(text));
        } catch (IOException | IllegalArgumentException e) {
            throw new ConfigException("%s %s cannot be read: %s".formatted(description, file, e.getMessage()), e);
        }
    }
}
