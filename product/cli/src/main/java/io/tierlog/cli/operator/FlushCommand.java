package io.tierlog.cli.operator;

import io.tierlog.cli.support.ClientCommand;
import io.tierlog.cli.support.ClusterFlusher;
import java.io.IOException;
import java.time.Duration;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
        name = "flush",
        description = "Close the open segments, and return when every record committed before the call is uploaded.")
public final class FlushCommand extends ClientCommand {
    @Option(names = "--topic", paramLabel = "NAME", description = "Flush only this topic.")
    @Nullable
    String topic;

    @Option(
            names = "--timeout-seconds",
            paramLabel = "N",
            description = "Fail after this time; the uploads continue. Default: ${DEFAULT-VALUE}.")
    int timeoutSeconds = 300;

    @Override
    protected void runCommand() throws IOException, InterruptedException {
        checkUsage(timeoutSeconds > 0, "--timeout-seconds must be positive, but is " + timeoutSeconds);
        int partitionCount = new ClusterFlusher(createOperatorClient(), topic, false)
                .flushPartitions(Duration.ofSeconds(timeoutSeconds));
        printResult(Map.of("flushedPartitionCount", partitionCount), "Flushed " + partitionCount + " partitions");
    }
}
