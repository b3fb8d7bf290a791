package io.tierlog.cli.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class NodeDirectoryTest {
    @Test
    void findsAProcessWhileItsWrappersReplaceThemselves(@TempDir Path directory) throws Exception {
        NodeDirectory node = new NodeDirectory(NodeName.nameBroker(1), directory);
        List<String> command = new ArrayList<>(Collections.nCopies(300, "env"));
        command.addAll(List.of("sh", "-c", "echo started; read line", "-Dtierlog.node=" + directory, "server"));
        Process process = new ProcessBuilder(command).start();
        try {
            Files.writeString(directory.resolve("pid"), Long.toString(process.pid()));
            do {
                assertThat(node.isRunning()).isTrue();
            } while (process.getInputStream().available() == 0);
        } finally {
            process.destroyForcibly().waitFor();
        }
        assertThat(node.isRunning()).isFalse();
    }
}
