package io.tierlog.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierlog.benchmark.catalog.CatalogBenchmark;
import io.tierlog.benchmark.cli.BenchmarkMain;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CatalogBenchmarkTest {
    /** The command fails by itself if a look-up returns a wrong record, or if retention removes nothing or too much. */
    @Test
    void servesAndExpiresASyntheticCatalogThroughRestarts(@TempDir Path directory) {
        StringWriter output = new StringWriter();
        int exitCode = BenchmarkMain.createCommandLine(new CatalogBenchmark())
                .setOut(new PrintWriter(output))
                .setErr(new PrintWriter(output))
                .execute(
                        "--segments=60000",
                        "--partitions=6",
                        "--brokers=3",
                        "--expiry-rate=1",
                        "--duration-seconds=2",
                        "--look-ups=1",
                        "--repeats=1",
                        "--directory=" + directory);

        assertThat(exitCode).as(output.toString()).isZero();
        assertThat(output.toString()).containsPattern("verified live records +[1-9]");
    }
}
