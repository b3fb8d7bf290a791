package io.tierlog.metadata.codec;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import io.tierlog.common.RequestException;
import io.tierlog.common.format.Feature;
import io.tierlog.common.format.RequiresFeature;
import java.io.IOException;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class FeatureFilterTest {
    private static final int LEVEL = Feature.LINKS.getLevel();

    enum Kind {
        PLAIN,
        @RequiresFeature(Feature.LINKS)
        LINKED
    }

    @RequiresFeature(Feature.LINKS)
    record Link(String name) {}

    @JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME, include = JsonTypeInfo.As.WRAPPER_OBJECT)
    @JsonSubTypes(@JsonSubTypes.Type(LinkCreated.class))
    interface Change {}

    @RequiresFeature(Feature.LINKS)
    record LinkCreated() implements Change {}

    record Earlier(Kind kind, List<Link> links, List<Change> changes) {}

    record Later(
            Kind kind,
            List<Link> links,
            List<Change> changes,
            @RequiresFeature(Feature.LINKS) long offset,
            @RequiresFeature(Feature.LINKS) List<String> names,
            @RequiresFeature(Feature.LINKS) @Nullable UUID sourceId) {}

    static List<Later> listValuesOfTheFeature() {
        return List.of(
                new Later(Kind.LINKED, List.of(), List.of(), 0, List.of(), null),
                new Later(Kind.PLAIN, List.of(new Link("a")), List.of(), 0, List.of(), null),
                new Later(Kind.PLAIN, List.of(), List.of(new LinkCreated()), 0, List.of(), null),
                new Later(Kind.PLAIN, List.of(), List.of(), 7, List.of(), null),
                new Later(Kind.PLAIN, List.of(), List.of(), 0, List.of("a"), null),
                new Later(Kind.PLAIN, List.of(), List.of(), 0, List.of(), new UUID(1, 2)));
    }

    @Test
    void writesTheBytesOfTheEarlierReleaseBelowTheLevelOfTheFeature() {
        Later value = new Later(Kind.PLAIN, List.of(), List.of(), 0, List.of(), null);
        byte[] encoded = MetadataCodec.encodeValue(value, LEVEL - 1);
        assertThat(encoded)
                .isEqualTo(MetadataCodec.encodeValue(new Earlier(Kind.PLAIN, List.of(), List.of()), LEVEL - 1));
        assertThat(MetadataCodec.decodeValue(encoded, Later.class)).isEqualTo(value);
    }

    @ParameterizedTest
    @MethodSource("listValuesOfTheFeature")
    void refusesTheFeatureUntilItsLevel(Later value) throws IOException {
        assertThatThrownBy(() -> MetadataCodec.encodeValue(value, LEVEL - 1))
                .isInstanceOf(RequestException.class)
                .hasMessageContainingAll("Links", "featureLevel=5", "tierlog upgrade finalize");

        byte[] encoded = MetadataCodec.encodeValue(value, LEVEL);
        assertThat(MetadataCodec.readFeatureLevel(encoded, "value")).isEqualTo(LEVEL);
        assertThat(MetadataCodec.decodeValue(encoded, Later.class)).isEqualTo(value);
    }
}
