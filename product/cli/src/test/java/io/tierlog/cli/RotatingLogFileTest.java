package io.tierlog.cli;

import static org.assertj.core.api.Assertions.assertThat;

import ch.qos.logback.classic.Logger;
import ch.qos.logback.classic.LoggerContext;
import ch.qos.logback.classic.encoder.PatternLayoutEncoder;
import ch.qos.logback.classic.util.LogbackMDCAdapter;
import io.tierlog.cli.support.RotatingLogFile;
import java.io.IOException;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RotatingLogFileTest {
    private static final int MAX_FILE_BYTES = 1000;
    private static final int LINE_COUNT = 3000;

    @Test
    void keepsTheNewestLinesAndLeavesStderrOnTheCurrentFile(@TempDir Path directory) throws IOException {
        Path file = Files.createFile(directory.resolve("node.log"));
        LoggerContext context = new LoggerContext();
        try (Writer stderr = Files.newBufferedWriter(file, StandardOpenOption.APPEND)) {
            Logger logger = createLogger(context, file);
            IntStream.range(0, LINE_COUNT).forEach(index -> logger.info("line {}", index));
            stderr.write("fatal error\n");
        } finally {
            context.stop();
        }

        List<String> names = List.of("node.log.4", "node.log.3", "node.log.2", "node.log.1", "node.log");
        assertThat(directory.toFile().list()).containsExactlyInAnyOrderElementsOf(names);
        List<String> lines = new ArrayList<>();
        for (String name : names) {
            assertThat(Files.size(directory.resolve(name))).isLessThan(MAX_FILE_BYTES + 100);
            lines.addAll(Files.readAllLines(directory.resolve(name)));
        }
        assertThat(lines.removeLast()).isEqualTo("fatal error");
        assertThat(lines)
                .hasSizeGreaterThan(350)
                .isEqualTo(IntStream.range(LINE_COUNT - lines.size(), LINE_COUNT)
                        .mapToObj(index -> "line " + index)
                        .toList());
    }

    private static Logger createLogger(LoggerContext context, Path file) {
        context.setMDCAdapter(new LogbackMDCAdapter());
        PatternLayoutEncoder encoder = new PatternLayoutEncoder();
        encoder.setContext(context);
        encoder.setPattern("%msg%n");
        encoder.start();
        var appender = RotatingLogFile.createAppender(context, file, MAX_FILE_BYTES);
        appender.setEncoder(encoder);
        appender.start();
        Logger logger = context.getLogger("ROOT");
        logger.addAppender(appender);
        return logger;
    }
}
