package io.tierlog.systemtests.operations;

import static org.assertj.core.api.Assertions.assertThat;

import com.tngtech.archunit.core.domain.JavaField;
import com.tngtech.archunit.core.domain.JavaModifier;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import io.tierlog.cli.cluster.NodeDirectory;
import io.tierlog.cli.cluster.NodeName;
import io.tierlog.common.format.BlobFormat;
import io.tierlog.systemtests.harness.Programs;
import io.tierlog.systemtests.harness.TestClients;
import io.tierlog.systemtests.harness.TestCluster;
import java.io.IOException;
import java.io.InputStream;
import java.lang.reflect.Field;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

class FormatVersionTest {
    @RegisterExtension
    final TestCluster cluster = new TestCluster().setControllerCount(1);

    private final List<BlobFormat> formats = listFormats();

    @Test
    void documentListsEveryEnvelopeFormatWithItsVersion() throws Exception {
        String document = Files.readString(Programs.REPOSITORY_ROOT.resolve("docs/formats.md"));
        assertThat(formats)
                .isNotEmpty()
                .allSatisfy(format -> assertThat(document)
                        .containsIgnoringCase(
                                "| %s | `%s` | %d |".formatted(format.name(), formatMagic(format), format.version())));
        assertThat(formats).extracting(BlobFormat::magic).doesNotHaveDuplicates();
    }

    /** Tries each file that a node reads at its start, one at a time. */
    @Test
    void nodesRefuseNewerFilesAndKeepThem() throws Exception {
        TestClients clients = cluster.start();
        TopicPartition partition = new TopicPartition("events", 0);
        clients.createTieredTopic(partition.topic(), 1);
        clients.produceValues(partition, List.of("value"));
        cluster.stopNodes();

        Set<String> refusedFormats = new TreeSet<>();
        for (NodeName name : List.of(NodeName.nameBroker(1), NodeName.nameController(1))) {
            NodeDirectory node = cluster.getDirectory().getNode(name);
            try (Stream<Path> files = Files.walk(node.getDataDirectory())) {
                for (Path file : files.filter(Files::isRegularFile).toList()) {
                    BlobFormat format = findFormat(file);
                    if (format != null && refusedFormats.add(format.name().toLowerCase(Locale.ROOT))) {
                        assertStartIsRefused(node, file, format);
                    }
                }
            }
        }

        assertThat(refusedFormats)
                .contains("storage metadata", "checkpoint", "metadata position", "controller identity");
        cluster.startNodes();
        assertThat(clients.readValues(partition)).containsExactly("value");
    }

    private static void assertStartIsRefused(NodeDirectory node, Path file, BlobFormat format) throws Exception {
        byte[] content = Files.readAllBytes(file);
        int newerVersion = format.version() + 1;
        byte[] newerContent = new BlobFormat(format.name(), format.magic(), newerVersion)
                .encode(format.decode(content, file).payload());
        Files.write(file, newerContent);

        assertThat(Programs.runTierlog("server", "--config=" + node.getConfigFile())
                        .requireExitCode(1)
                        .stderr())
                .contains(format.name(), "has format version=" + newerVersion, "upgrade Tierlog");
        assertThat(file).hasBinaryContent(newerContent);
        Files.write(file, content);
    }

    private BlobFormat findFormat(Path file) throws IOException {
        try (InputStream input = Files.newInputStream(file)) {
            String magic = new String(input.readNBytes(Integer.BYTES), StandardCharsets.ISO_8859_1);
            return formats.stream()
                    .filter(format -> formatMagic(format).equals(magic))
                    .findFirst()
                    .orElse(null);
        }
    }

    private static String formatMagic(BlobFormat format) {
        return new String(
                ByteBuffer.allocate(Integer.BYTES).putInt(format.magic()).array(), StandardCharsets.ISO_8859_1);
    }

    private static List<BlobFormat> listFormats() {
        return new ClassFileImporter()
                .withImportOption(new ImportOption.DoNotIncludeTests()).importPackages("io.tierlog").stream()
                        .flatMap(javaClass -> javaClass.getFields().stream())
                        .filter(field -> field.getRawType().isEquivalentTo(BlobFormat.class))
                        .filter(field -> field.getModifiers().contains(JavaModifier.STATIC))
                        .map(FormatVersionTest::readConstant)
                        .toList();
    }

    private static BlobFormat readConstant(JavaField constant) {
        try {
            Field field = constant.reflect();
            field.setAccessible(true);
            return (BlobFormat) field.get(null);
        } catch (IllegalAccessException e) {
            throw new IllegalStateException(e);
        }
    }
}
