package io.tierlog.benchmark.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.PrintWriter;
import java.io.StringWriter;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import picocli.CommandLine;

class BenchmarkMainTest {
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            run --help                                             | 0 | --bootstrap-server
            compare --help                                         | 0 | replay-rebuild
            compare --workload one-partition --record-bytes 5      | 2 | record-bytes=5
            compare --workload bulk --search                       | 2 | needs a finite --rate
            compare --workload failover --rates 1000,2000          | 2 | needs a single rate
            compare --systems pulsar                               | 2 | system=pulsar
            compare --system-rate other=5                          | 2 | [other]
            compare --codec brotli                                 | 2 | brotli
            compare --generator-count 2 --generator-index 1        | 2 | needs --topic
            """)
    void explainsUsage(String arguments, int expectedExitCode, String expectedText) {
        StringWriter output = new StringWriter();
        CommandLine commandLine = BenchmarkMain.createCommandLine()
                .setOut(new PrintWriter(output))
                .setErr(new PrintWriter(output));
        assertThat(commandLine.execute(arguments.split(" "))).isEqualTo(expectedExitCode);
        assertThat(output.toString()).contains(expectedText);
    }
}
