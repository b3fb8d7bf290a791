package io.tierlog.metadata.codec;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.fasterxml.jackson.annotation.JsonProperty;
import io.tierlog.common.format.AddedField;
import io.tierlog.common.format.BlobFormat;
import io.tierlog.common.format.FeatureLevels;
import io.tierlog.common.format.RequiresFeature;
import io.tierlog.metadata.wire.AppliedPosition;
import io.tierlog.metadata.wire.LogEntry;
import java.io.IOException;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.UUID;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Each file in stored-names lists the names that one release stores. A released file never changes. */
class StoredNamesTest {
    private enum Kind {
        TYPE_OR_CONSTANT,
        REQUIRED_FIELD,
        ADDED_FIELD
    }

    record Original(int count) {}

    record Extended(
            @JsonProperty("count") int renamedCount,
            @AddedField long size,
            @AddedField boolean enabled,
            @AddedField List<String> names,
            @AddedField SortedMap<Integer, Long> offsets,
            @AddedField @Nullable UUID id,
            @AddedField @Nullable Long limit) {}

    record Nested(Extended first, List<Extended> others) {}

    record AllOptional(@AddedField int count, @AddedField long size) {}

    record ExtendedWithoutDefault(int count, String name) {}

    static List<Path> listReleases() throws IOException {
        try (Stream<Path> files = Files.list(Path.of("src/test/resources/stored-names"))) {
            return files.toList();
        }
    }

    @ParameterizedTest
    @MethodSource("listReleases")
    void decodesEveryReleasedName(Path file) throws IOException {
        List<String> releasedNames = Files.readAllLines(file);
        Map<String, Kind> names = new TreeMap<>();
        List.of(LogEntry.class, Snapshot.class, AppliedPosition.class).forEach(type -> collectNames(type, names));

        assertThat(names.keySet())
                .as("types and enum constants; only fields, which are in lower case, may be removed")
                .containsAll(releasedNames.stream()
                        .filter(name -> Character.isUpperCase(name.charAt(name.indexOf('.') + 1)))
                        .toList());
        assertThat(names.keySet().stream()
                        .filter(name -> names.get(name) == Kind.REQUIRED_FIELD
                                && releasedNames.contains(name.substring(0, name.indexOf('.')))))
                .as("required fields of released types; a new one needs @AddedField, and a renamed one @JsonProperty")
                .isNotEmpty()
                .isSubsetOf(releasedNames);
    }

    @Test
    void givesAddedFieldsTheirDefaults() {
        assertThat(MetadataCodec.decodeValue(MetadataCodec.encodeValue(new Original(7)), Extended.class))
                .isEqualTo(new Extended(7, 0, false, List.of(), new TreeMap<>(), null, null));
    }

    @Test
    void ignoresUnknownFieldsOnlyBeforeLevel4() throws IOException {
        Extended value = new Extended(7, 1, true, List.of("a"), new TreeMap<>(Map.of(1, 2L)), new UUID(3, 4), 5L);
        byte[] encoded = MetadataCodec.encodeValue(value);
        BlobFormat format = new BlobFormat("Metadata", 0x544C4D44, FeatureLevels.SUPPORTED.minLevel());
        byte[] encodedAtLevel3 =
                format.withVersion(3).encode(format.decode(encoded, "value").payload());
        assertThat(MetadataCodec.decodeValue(encodedAtLevel3, Original.class)).isEqualTo(new Original(7));
        assertThatIllegalArgumentException()
                .isThrownBy(() -> MetadataCodec.decodeValue(encoded, Original.class))
                .withMessageContaining("size");
        assertThat(MetadataCodec.decodeValue(encoded, Extended.class)).isEqualTo(value);
    }

    @Test
    @Timeout(value = 30, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
    void finishesDecodingWithAnEndMarkerAtAnyIndex() throws IOException {
        BlobFormat format = new BlobFormat("Metadata", 0x544C4D44, FeatureLevels.SUPPORTED.minLevel());
        Extended value = new Extended(7, 1, true, List.of("a"), new TreeMap<>(Map.of(1, 2L)), null, 5L);
        byte[] payload = format.decode(MetadataCodec.encodeValue(new Nested(value, List.of(value))), "value")
                .payload();

        for (int index = 0; index < payload.length; index++) {
            byte[] damaged = payload.clone();
            damaged[index] = (byte) 0xFF;
            for (Class<?> type : List.of(Nested.class, Original.class, Extended.class, AllOptional.class)) {
                assertThat(Optional.ofNullable(
                                catchThrowable(() -> MetadataCodec.decodeValue(format.encode(damaged), type)))
                                .stream())
                        .allMatch(failure -> failure instanceof IllegalArgumentException);
            }
        }
    }

    @Test
    void refusesAMissingFieldWithoutADefault() {
        byte[] encoded = MetadataCodec.encodeValue(new Original(7));
        assertThatIllegalArgumentException()
                .isThrownBy(() -> MetadataCodec.decodeValue(encoded, ExtendedWithoutDefault.class))
                .withMessageContaining("name");
    }

    private static void collectNames(Type type, Map<String, Kind> names) {
        if (type instanceof ParameterizedType parameterized) {
            Stream.of(parameterized.getActualTypeArguments()).forEach(argument -> collectNames(argument, names));
        } else if (type instanceof Class<?> storedType
                && (storedType.isRecord() || storedType.isEnum() || storedType.isSealed())
                && names.put(StoredNames.getTypeName(storedType), Kind.TYPE_OR_CONSTANT) == null) {
            String prefix = StoredNames.getTypeName(storedType) + ".";
            if (storedType.isRecord()) {
                for (RecordComponent component : storedType.getRecordComponents()) {
                    JsonProperty property = component.getAccessor().getAnnotation(JsonProperty.class);
                    names.put(
                            prefix + (property == null ? component.getName() : property.value()),
                            component.isAnnotationPresent(AddedField.class)
                                            || component.isAnnotationPresent(RequiresFeature.class)
                                    ? Kind.ADDED_FIELD
                                    : Kind.REQUIRED_FIELD);
                    collectNames(component.getGenericType(), names);
                }
            } else if (storedType.isEnum()) {
                for (Object constant : storedType.getEnumConstants()) {
                    names.put(prefix + ((Enum<?>) constant).name(), Kind.TYPE_OR_CONSTANT);
                }
            } else {
                Stream.of(storedType.getPermittedSubclasses()).forEach(subtype -> collectNames(subtype, names));
            }
        }
    }
}
