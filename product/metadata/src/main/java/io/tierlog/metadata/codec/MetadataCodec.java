package io.tierlog.metadata.codec;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.util.JsonParserDelegate;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.SerializationFeature;
import com.fasterxml.jackson.databind.annotation.JsonDeserialize;
import com.fasterxml.jackson.databind.jsontype.NamedType;
import com.fasterxml.jackson.databind.util.StdConverter;
import com.fasterxml.jackson.dataformat.smile.SmileGenerator;
import com.fasterxml.jackson.dataformat.smile.databind.SmileMapper;
import io.tierlog.common.format.BlobFormat;
import io.tierlog.common.format.FeatureLevels;
import io.tierlog.metadata.MetadataImage;
import io.tierlog.metadata.MetadataRecord;
import io.tierlog.metadata.PendingDeletion;
import io.tierlog.metadata.TopicConfig;
import io.tierlog.metadata.rpc.ControllerRequest;
import java.io.IOException;
import java.lang.reflect.ParameterizedType;
import java.util.List;
import java.util.SortedMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Serializes metadata in a {@link SmileFormat}. {@link StoredNames}
 * has the rules by which records may change. Only the listed subtypes can be decoded.
 * Every decoder throws {@link IllegalArgumentException} for damaged input or a newer version. Thread-safe.
 */
public final class MetadataCodec {
    private static final SmileFormat FORMAT = new SmileFormat("Metadata", 0x544C4D44, MetadataCodec::createBuilder);

    /** Before this version, the total size of the topic settings had no limit. */
    private static final int FIRST_BOUNDED_SETTINGS_VERSION = 3;

    private static final ObjectMapper UNBOUNDED_SETTINGS_MAPPER =
            FORMAT.getMapper(FeatureLevels.FIRST_LEVEL).copy().addMixIn(TopicConfig.class, UnboundedSettings.class);

    private interface UnboundedSettings {
        @JsonDeserialize(converter = SettingsConverter.class)
        @SuppressWarnings("unused") // Jackson reads the annotation.
        SortedMap<String, String> explicitSettings();
    }

    private static final class SettingsConverter
            extends StdConverter<SortedMap<String, String>, SortedMap<String, String>> {
        @Override
        public SortedMap<String, String> convert(SortedMap<String, String> settings) {
            settings.replaceAll(TopicConfig::shortenValue);
            return settings;
        }
    }

    @JsonTypeInfo(use = JsonTypeInfo.Id.NAME, include = JsonTypeInfo.As.WRAPPER_OBJECT)
    private interface NamedSubtypes {}

    record Result(
            @JsonTypeInfo(use = JsonTypeInfo.Id.NAME, include = JsonTypeInfo.As.WRAPPER_OBJECT)
            Object value) {}

    /** Smile's end marker yields no token, on which Jackson's deserializers can loop forever inside a value. */
    private static final class CompleteValueParser extends JsonParserDelegate {
        CompleteValueParser(JsonParser parser) {
            super(parser);
        }

        @Override
        public @Nullable JsonToken nextToken() throws IOException {
            JsonToken token = delegate.nextToken();
            if (token == null && !delegate.getParsingContext().inRoot()) {
                throw new IOException("the value is incomplete");
            }
            return token;
        }
    }

    private MetadataCodec() {}

    public static byte[] encodeSnapshot(MetadataImage image) {
        return encodeValue(Snapshot.fromImage(image), image.featureLevel());
    }

    public static MetadataImage decodeSnapshot(byte[] bytes) {
        Snapshot snapshot = decodeValue(bytes, Snapshot.class);
        try {
            return snapshot.toImage();
        } catch (RuntimeException e) {
            // The values can be well formed, but missing or inconsistent.
            throw new IllegalArgumentException("Cannot decode Snapshot: " + e, e);
        }
    }

    public static byte[] encodeRequest(ControllerRequest<?> request) {
        return encodeValue(request);
    }

    public static ControllerRequest<?> decodeRequest(byte[] bytes) {
        return decodeValue(bytes, ControllerRequest.class);
    }

    /** Encodes the result of any {@link ControllerRequest}. */
    public static byte[] encodeResult(Object result, int featureLevel) {
        return encodeValue(new Result(result), featureLevel);
    }

    public static Object decodeResult(byte[] bytes) {
        return decodeValue(bytes, Result.class).value();
    }

    /** Encodes a record that does not depend on the feature level, so that every release of the cluster can read it. */
    public static byte[] encodeValue(Object value) {
        return encodeValue(value, FeatureLevels.SUPPORTED.minLevel());
    }

    /** Encodes a record, whose components may be metadata records and requests; see {@link SmileFormat#encodeValue}. */
    public static byte[] encodeValue(Object value, int featureLevel) {
        return FORMAT.encodeValue(value, featureLevel);
    }

    /** Returns the feature level at which {@code bytes} were encoded. */
    public static int readFeatureLevel(byte[] bytes, Object source) throws IOException {
        return FORMAT.decodeEnvelope(bytes, source).version();
    }

    public static <T> T decodeValue(byte[] bytes, Class<T> type) {
        try {
            BlobFormat.Blob blob = FORMAT.decodeEnvelope(bytes, type.getSimpleName());
            ObjectMapper mapper = blob.version() < FIRST_BOUNDED_SETTINGS_VERSION
                    ? UNBOUNDED_SETTINGS_MAPPER
                    : FORMAT.getMapper(blob.version());
            try (JsonParser parser = new CompleteValueParser(mapper.createParser(blob.payload()))) {
                T value = mapper.readValue(parser, type);
                if (value == null) {
                    throw new IOException("the value is null");
                }
                return value;
            }
        } catch (IOException e) {
            throw new IllegalArgumentException(
                    "Cannot decode %s: %s".formatted(type.getSimpleName(), e.getMessage()), e);
        }
    }

    private static SmileMapper.Builder createBuilder() {
        SmileMapper.Builder builder = SmileMapper.builder()
                .enable(SmileGenerator.Feature.CHECK_SHARED_STRING_VALUES)
                .disable(SmileGenerator.Feature.ENCODE_BINARY_AS_7BIT)
                .disable(SerializationFeature.FAIL_ON_EMPTY_BEANS)
                .enable(DeserializationFeature.FAIL_ON_TRAILING_TOKENS);
        for (Class<?> sealedType :
                List.of(MetadataRecord.class, ControllerRequest.class, PendingDeletion.Target.class)) {
            builder.addMixIn(sealedType, NamedSubtypes.class);
            registerSubtypes(builder, sealedType);
        }
        listResultTypes().forEach(type -> builder.registerSubtypes(new NamedType(type, StoredNames.getTypeName(type))));
        return builder;
    }

    /** Returns the result types that the requests declare. */
    static List<Class<?>> listResultTypes() {
        return Stream.of(ControllerRequest.class.getPermittedSubclasses())
                .map(request -> ((ParameterizedType) request.getGenericInterfaces()[0]).getActualTypeArguments()[0])
                .filter(Class.class::isInstance)
                .<Class<?>>map(type -> (Class<?>) type)
                .distinct()
                .toList();
    }

    private static void registerSubtypes(SmileMapper.Builder builder, Class<?> sealedType) {
        for (Class<?> subtype : sealedType.getPermittedSubclasses()) {
            if (subtype.isSealed()) {
                registerSubtypes(builder, subtype);
            } else {
                builder.registerSubtypes(new NamedType(subtype, StoredNames.getTypeName(subtype)));
            }
        }
    }
}
