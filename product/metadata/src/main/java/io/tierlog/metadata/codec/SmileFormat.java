package io.tierlog.metadata.codec;

import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.module.SimpleModule;
import com.fasterxml.jackson.dataformat.smile.databind.SmileMapper;
import io.tierlog.common.RequestException;
import io.tierlog.common.format.BlobFormat;
import io.tierlog.common.format.FeatureLevels;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;

/**
 * A format of Smile (binary JSON) in a {@link BlobFormat} envelope, whose version is the feature level of the writer. A value has
 * nothing that {@link RequiresFeature} assigns to a higher level, so a node of that level knows every field. Thread-safe.
 */
public final class SmileFormat {
    /** Data of the earlier versions may have fields that were removed since. Later, ignoring a field would lose state. */
    private static final int FIRST_STRICT_VERSION = 4;

    private final BlobFormat envelope;
    private final Supplier<SmileMapper.Builder> builderFactory;
    private final Map<Integer, ObjectMapper> mappersByLevel = new ConcurrentHashMap<>();

    /** Creates a format; {@code builderFactory} returns a new builder with its subtypes and options. */
    public SmileFormat(String name, int magic, Supplier<SmileMapper.Builder> builderFactory) {
        this.envelope = new BlobFormat(name, magic, FeatureLevels.SUPPORTED.maxLevel());
        this.builderFactory = builderFactory;
    }

    /**
     * Encodes {@code value} for the nodes that support {@code featureLevel}, or the lowest supported level if that is higher.
     *
     * @throws RequestException if the value uses a feature of a higher level
     * @throws UncheckedIOException for an invalid string
     */
    public byte[] encodeValue(Object value, int featureLevel) {
        int level = Math.max(featureLevel, FeatureLevels.SUPPORTED.minLevel());
        FeatureLevels.requireReadable(level);
        try {
            return envelope.withVersion(level).encode(getMapper(level).writeValueAsBytes(value));
        } catch (IOException e) {
            if (e.getCause() instanceof RequestException refusal) {
                throw refusal;
            }
            throw new UncheckedIOException("Cannot encode " + value.getClass(), e);
        }
    }

    /** Verifies the envelope; {@code source} is for error messages. */
    public BlobFormat.Blob decodeEnvelope(byte[] bytes, Object source) throws IOException {
        return envelope.decode(bytes, source);
    }

    /** Returns the mapper that reads and writes the payloads of {@code version}. */
    public ObjectMapper getMapper(int version) {
        return mappersByLevel.computeIfAbsent(
                Math.max(version, FIRST_STRICT_VERSION - 1),
                level -> builderFactory
                        .get()
                        .annotationIntrospector(new StoredNames())
                        .addModule(new SimpleModule().setSerializerModifier(new FeatureFilter(level)))
                        .configure(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES, level >= FIRST_STRICT_VERSION)
                        .enable(DeserializationFeature.FAIL_ON_NULL_FOR_PRIMITIVES)
                        .build());
    }
}
