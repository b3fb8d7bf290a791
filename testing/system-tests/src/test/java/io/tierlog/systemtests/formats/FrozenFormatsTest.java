package io.tierlog.systemtests.formats;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.annotation.JsonTypeName;
import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import io.netty.buffer.ByteBuf;
import io.tierlog.common.format.AddedField;
import io.tierlog.common.format.Feature;
import io.tierlog.common.format.Release;
import io.tierlog.common.format.RequiresFeature;
import io.tierlog.systemtests.harness.Programs;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.SortedSet;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * The previous release reads what this one writes at a released level, so nothing of that level may change. A new record, field or
 * constant needs {@link RequiresFeature}. An "encoder" line may be edited only if the bytes at that level stay the same.
 */
class FrozenFormatsTest {
    private static final Path DIRECTORY = Path.of("src/test/resources/frozen-formats");

    private static final List<String> ROOT_TYPE_NAMES = List.of(
            "controller.ControllerState$StoredState",
            "controller.bucket.BucketMarker",
            "controller.raft.PeerMessage",
            "controller.raft.RaftDirectory$Identity",
            "controller.standby.PromotionRecord",
            "coordinator.log.EntryCodec$Entry",
            "coordinator.participant.TransactionRequest",
            "metadata.AssignmentChanges",
            "metadata.codec.Snapshot",
            "metadata.wire.BrokerMessage",
            "metadata.wire.ControllerMessage",
            "objectformat.AuditObject",
            "objectformat.BucketHeartbeat",
            "objectformat.MetadataIncrement",
            "objectformat.StoredBlock$Codec");

    /** The other packages encode only the Kafka protocol, which clients negotiate. */
    private static final String[] ENCODER_PACKAGES = Stream.of(
                    "broker",
                    "common",
                    "controller",
                    "coordinator",
                    "metadata",
                    "objectformat",
                    "replication",
                    "runtime.system",
                    "server.group",
                    "storage",
                    "tiering")
            .map("io.tierlog."::concat)
            .toArray(String[]::new);

    record Released(int count, long size) {}

    @JsonTypeName("Released")
    record WithAddedField(int count, long size, @AddedField long limit) {}

    @JsonTypeName("Released")
    record WithOtherType(long count, long size) {}

    @JsonTypeName("Released")
    record WithFeature(
            @JsonProperty("count") int renamedCount,
            long size,
            @RequiresFeature(Feature.LINKS) long limit) {}

    record OffsetEncoder(long startOffset, long endOffset) {
        void writeRange(ByteBuf output) {
            output.writeByte(7).writeLong(startOffset).writeLong(endOffset());
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {4, 5})
    void keepsTheFormatsOfAReleasedLevel(int featureLevel) throws Exception {
        List<String> lines = describeFormats(featureLevel);
        assertThat(lines)
                .anyMatch(line -> line.startsWith("record PartitionState("))
                .anyMatch(line -> line.startsWith("encoder TailObject:"));
        if (isReleased() || Files.exists(getFile(featureLevel))) {
            assertThat(getFile(featureLevel))
                    .as("the result of 'scripts/freeze-formats %d'", featureLevel)
                    .exists();
            assertThat(lines).containsExactlyInAnyOrderElementsOf(Files.readAllLines(getFile(featureLevel)));
        }
    }

    @Test
    void detectsEveryChangeButAFeatureOfALaterLevel() {
        int featureLevel = Feature.LINKS.getLevel() - 1;
        SortedSet<String> expected = FormatDescriptions.describeSchemas(List.of(Released.class), featureLevel);
        assertThat(FormatDescriptions.describeSchemas(List.of(WithAddedField.class), featureLevel))
                .isNotEqualTo(expected);
        assertThat(FormatDescriptions.describeSchemas(List.of(WithOtherType.class), featureLevel))
                .isNotEqualTo(expected);
        assertThat(FormatDescriptions.describeSchemas(List.of(WithFeature.class), featureLevel))
                .isEqualTo(expected);
        assertThat(FormatDescriptions.describeSchemas(List.of(WithFeature.class), featureLevel + 1))
                .isNotEqualTo(expected);
    }

    @Test
    void describesTheOrderAndTheSourcesOfBinaryFields() throws IOException {
        assertThat(FormatDescriptions.describeEncoders(OffsetEncoder.class))
                .containsExactly("encoder FrozenFormatsTest: writeByte(7) writeLong(startOffset) writeLong(endOffset)");
    }

    @Test
    @EnabledIfSystemProperty(named = "freeze.level", matches = "\\d+")
    void writeFrozenFormats() throws Exception {
        int featureLevel = Integer.getInteger("freeze.level");
        Files.createDirectories(DIRECTORY);
        Files.write(getFile(featureLevel), describeFormats(featureLevel));
    }

    private static boolean isReleased() throws IOException {
        return Files.readAllLines(Programs.REPOSITORY_ROOT.resolve("CHANGELOG.md"))
                .contains("## " + Release.CURRENT.version());
    }

    private static Path getFile(int featureLevel) {
        return DIRECTORY.resolve("level-" + featureLevel + ".txt");
    }

    private static List<String> describeFormats(int featureLevel) throws Exception {
        List<Class<?>> rootTypes = new ArrayList<>();
        for (String name : ROOT_TYPE_NAMES) {
            rootTypes.add(Class.forName("io.tierlog." + name));
        }
        List<String> lines = new ArrayList<>(FormatDescriptions.describeSchemas(rootTypes, featureLevel));
        for (JavaClass type : new ClassFileImporter()
                .withImportOption(new ImportOption.DoNotIncludeTests())
                .withImportOption(location -> !location.contains("-tests.jar"))
                .importPackages(ENCODER_PACKAGES)) {
            lines.addAll(FormatDescriptions.describeEnvelopes(type.reflect()));
            lines.addAll(FormatDescriptions.describeEncoders(type.reflect()));
        }
        return lines.stream().sorted().toList();
    }
}
