package io.tierlog.benchmark.load;

import java.io.IOException;
import java.util.concurrent.TimeUnit;

/**
 * Runs a {@link FakeCluster}, which does almost no work per record, for a bounded time. A workload against it shows the
 * limit of the generator. Arguments: partition count, seconds.
 */
final class GeneratorCapacity {
    private GeneratorCapacity() {}

    public static void main(String[] arguments) throws IOException, InterruptedException {
        try (FakeCluster cluster = new FakeCluster(Integer.parseInt(arguments[0]))) {
            System.out.printf(
                    "--bootstrap-server %s --topic %s --replication-factor 1%n",
                    cluster.getBootstrapServers(), FakeCluster.TOPIC);
            TimeUnit.SECONDS.sleep(Long.parseLong(arguments[1]));
        }
    }
}
