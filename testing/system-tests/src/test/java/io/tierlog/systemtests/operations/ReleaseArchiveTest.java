package io.tierlog.systemtests.operations;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierlog.common.config.NodeConfig;
import io.tierlog.systemtests.harness.CommandResult;
import io.tierlog.systemtests.harness.Programs;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ReleaseArchiveTest {
    private static final Pattern RELATIVE_LINK = Pattern.compile("]\\(([\\w./-]+)[#)]");
    private static final String BUILD_SCRIPT = """
            set -e
            mkdir sources 'install directory'
            (cd "$0" && tar -cf - *.md LICENSE docs pom.xml .mvn */*/pom.xml */*/src/main) | tar -xf - -C sources
            (cd sources && mvn -q -B package -DskipTests -pl product/cli -am)
            tar -xzf sources/product/cli/target/tierlog-*.tar.gz -C 'install directory' --strip-components=1
            rm -r sources
            """;

    @Test
    void runsTheDemoWithoutTheSources(@TempDir Path directory) throws Exception {
        Programs.runProgram(createProcess(directory, "sh", "-c", BUILD_SCRIPT, Programs.REPOSITORY_ROOT.toString()), "")
                .requireSuccess();
        Path home = directory.resolve("install directory");

        CommandResult demo = Programs.runProgram(
                createProcess(directory, home.resolve("bin/tierlog").toString(), "demo", "--json"), "");

        assertThat(demo.requireSuccess().parseJson().get("eventCount").asInt()).isPositive();
        assertThat(NodeConfig.load(home.resolve("config/broker.properties")).role())
                .isEqualTo(NodeConfig.Role.BROKER);
        assertThat(NodeConfig.load(home.resolve("config/controller.properties")).role())
                .isEqualTo(NodeConfig.Role.CONTROLLER);
        assertThat(List.of(
                        "deploy/tierlog@.service",
                        "deploy/Dockerfile",
                        "monitoring/alerts.yml",
                        "monitoring/grafana-dashboard.json",
                        "docs/installation.md"))
                .allSatisfy(name -> assertThat(home.resolve(name)).isNotEmptyFile());
        try (Stream<Path> files = Files.walk(home)) {
            assertThat(files.filter(file -> file.toString().endsWith(".md")))
                    .isNotEmpty()
                    .allSatisfy(ReleaseArchiveTest::assertLinksResolve);
        }
    }

    private static void assertLinksResolve(Path document) throws IOException {
        assertThat(RELATIVE_LINK
                        .matcher(Files.readString(document))
                        .results()
                        .map(link -> document.resolveSibling(link.group(1))))
                .allSatisfy(target -> assertThat(target).exists());
    }

    @Test
    void manualListsEveryNodeSetting() throws IOException {
        String manual = Files.readString(Programs.REPOSITORY_ROOT.resolve("docs/settings.md"))
                + Files.readString(Programs.REPOSITORY_ROOT.resolve("docs/security.md"));
        assertThat(NodeConfig.getKeys()).allSatisfy(key -> assertThat(manual).contains("`" + key + "`"));
    }

    private static ProcessBuilder createProcess(Path directory, String... command) {
        ProcessBuilder builder =
                Programs.createTierlogProcess().command(command).directory(directory.toFile());
        builder.environment().put("JAVA_HOME", System.getProperty("java.home"));
        return builder;
    }
}
