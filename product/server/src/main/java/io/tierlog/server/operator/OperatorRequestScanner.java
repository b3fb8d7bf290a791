package io.tierlog.server.operator;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.StreamReadConstraints;
import java.io.IOException;
import java.nio.charset.CharsetEncoder;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;

/** Checks the JSON of an operator request within the limits of its operation, before any object is built from it. */
final class OperatorRequestScanner {
    /** Every setting of a topic fits. */
    private static final Limits DEFAULT_LIMITS = new Limits(128 << 10, 1024);

    /** For the operations that list every partition of a topic or hold a trust store, which require Alter on the cluster. */
    private static final Limits PARTITION_LIST_LIMITS = new Limits(2 << 20, 32_768);

    private record Limits(int maxBytes, JsonFactory parsers) {
        Limits(int maxBytes, int maxTokenCount) {
            this(
                    maxBytes,
                    JsonFactory.builder()
                            .disable(JsonFactory.Feature.CANONICALIZE_FIELD_NAMES)
                            .streamReadConstraints(StreamReadConstraints.builder()
                                    .maxTokenCount(maxTokenCount)
                                    .maxNameLength(MAX_FIELD_NAME_LENGTH)
                                    .build())
                            .build());
        }
    }

    /** The decoder keeps thousands of field names in its symbol table. */
    private static final int MAX_FIELD_NAME_LENGTH = 256;

    private OperatorRequestScanner() {}

    /** Returns the record class that the field {@code operation} names, which must lie within the default limits. */
    static Class<?> findOperation(byte[] body) throws IOException {
        try (JsonParser parser =
                DEFAULT_LIMITS.parsers().createParser(body, 0, Math.min(body.length, DEFAULT_LIMITS.maxBytes()))) {
            parser.nextToken();
            for (String field = parser.nextFieldName(); field != null; field = parser.nextFieldName()) {
                parser.nextToken();
                if (field.equals("operation")) {
                    String name = parser.getText();
                    return Arrays.stream(OperatorRequest.class.getPermittedSubclasses())
                            .filter(type -> type.getSimpleName().equals(name))
                            .findFirst()
                            .orElseThrow(() -> new IOException("operation=%s is unknown".formatted(name)));
                }
                parser.skipChildren();
            }
        }
        throw new IOException("expected an object with the field 'operation'");
    }

    /** Throws if {@code body} exceeds the limits of {@code operation}, or has a string that UTF-8 cannot encode. */
    static void checkBody(Class<?> operation, byte[] body) throws IOException {
        Limits limits = operation == OperatorRequest.CreateHold.class
                        || operation == OperatorRequest.CompletePurge.class
                        || operation == OperatorRequest.CreateLink.class
                ? PARTITION_LIST_LIMITS
                : DEFAULT_LIMITS;
        if (body.length > limits.maxBytes()) {
            throw new IOException("sizeBytes=%d exceeds the limit of %d".formatted(body.length, limits.maxBytes()));
        }
        CharsetEncoder encoder = StandardCharsets.UTF_8.newEncoder();
        try (JsonParser parser = limits.parsers().createParser(body)) {
            for (JsonToken token = parser.nextToken(); token != null; token = parser.nextToken()) {
                if ((token == JsonToken.FIELD_NAME || token == JsonToken.VALUE_STRING)
                        && !encoder.canEncode(parser.getText())) {
                    throw new IOException("a string has an unpaired surrogate");
                }
            }
        }
    }
}
