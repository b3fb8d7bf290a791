package io.tierlog.systemtests.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierlog.cli.cluster.NodeName;
import io.tierlog.systemtests.harness.CommandResult;
import io.tierlog.systemtests.harness.SecuredCluster;
import io.tierlog.systemtests.harness.TestCluster;
import io.tierlog.systemtests.protocol.RawConnection;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.utils.Utils;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/** Files and options as editors and other programs write them. */
class TypedInputTest {
    @RegisterExtension
    static final TestCluster CLUSTER = new TestCluster().setControllerCount(1).setBrokerCount(1);

    private static final String PASSWORD = "Grüße-2027";

    private static SecuredCluster secured;

    @TempDir
    Path directory;

    @BeforeAll
    static void startCluster() throws Exception {
        secured = SecuredCluster.start(CLUSTER);
    }

    @Test
    void readsPasswordAfterByteOrderMark() throws Exception {
        Path passwordFile = Files.writeString(directory.resolve("password"), "\uFEFF" + PASSWORD + "\r\n");
        runAsNode("", "user", "set", "--user=marked", "--password-file=" + passwordFile)
                .requireSuccess();
        try (RawConnection connection = secured.openConnection()) {
            assertThat(SecuredCluster.logIn(connection, "marked", PASSWORD)).isEqualTo(Errors.NONE);
        }

        Files.writeString(passwordFile, "secret", StandardCharsets.UTF_16LE);
        assertThat(runAsNode("", "user", "set", "--user=marked", "--password-file=" + passwordFile)
                        .requireExitCode(1)
                        .stderr())
                .contains("not encoded in UTF-8");
    }

    @Test
    void writesClientSettingsThatKafkaToolsAndCommandsRead() throws Exception {
        Path settingsFile = directory.resolve("client.properties");
        runAsNode(
                        "",
                        "user",
                        "set",
                        "--user=umlaut",
                        "--password-file=" + Files.writeString(directory.resolve("password"), PASSWORD),
                        "--output=" + settingsFile,
                        "--ca-file=" + secured.authority().getAuthorityFile())
                .requireSuccess();
        assertThat(secured.createClients(Utils.propsToStringMap(Utils.loadProps(settingsFile.toString())))
                        .getAdmin()
                        .listTopics()
                        .names()
                        .get())
                .isEmpty();
        CLUSTER.runCommand("topic", "list", "--command-config=" + settingsFile).requireSuccess();

        String settings = String.join(
                " \r\n",
                "\uFEFFsecurity.protocol=SASL_SSL",
                Files.readString(settingsFile).replace("security.protocol", "#").replaceAll("Gr.*e-2027", PASSWORD));
        Files.writeString(settingsFile, settings);
        CLUSTER.runCommand("topic", "list", "--command-config=" + settingsFile).requireSuccess();
    }

    @Test
    void splitsRecordsOnlyAtLineEnds() throws Exception {
        TopicPartition partition = createTopic("lines");
        runAsNode("\uFEFFk1:x\ry\r\n\nk2:z\n\r\n", "produce", "--topic=lines", "--key-separator=:")
                .requireSuccess();
        runAsNode("\n\uFEFFlast", "produce", "--topic=lines").requireSuccess();

        assertThat(secured.clients().readValues(partition)).containsExactly("x\ry", "z", "", "\uFEFFlast");
        assertThat(runAsNode("", "consume", "--topic=lines", "--json", "--max-records=2")
                        .parseJson()
                        .findValuesAsText("key"))
                .containsExactly("k1", "k2");
    }

    @Test
    void acceptsTimeWithSpaceOrCompactOffset() throws Exception {
        secured.clients().produceValues(createTopic("times"), List.of("value"));
        assertThat(runAsNode("", "consume", "--topic=times", "--from=2020-05-01 08:00:00+00:00")
                        .requireSuccess()
                        .stdout())
                .isEqualTo("value\n");
        runAsNode("", "locate", "--topic=times", "--partition=0", "--time=2020-05-01T10:00:00+0200")
                .requireSuccess();
    }

    private static TopicPartition createTopic(String name) throws Exception {
        secured.clients()
                .getAdmin()
                .createTopics(List.of(new NewTopic(name, 1, (short) 1)))
                .all()
                .get();
        return new TopicPartition(name, 0);
    }

    private static CommandResult runAsNode(String stdin, String... arguments) throws Exception {
        Path configFile = CLUSTER.getDirectory().getNode(NodeName.nameBroker(1)).getConfigFile();
        return CLUSTER.runCommandWithInput(
                stdin,
                Stream.concat(Stream.of(arguments), Stream.of("--node-config=" + configFile))
                        .toArray(String[]::new));
    }
}
