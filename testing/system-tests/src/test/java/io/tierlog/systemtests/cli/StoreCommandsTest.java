package io.tierlog.systemtests.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tierlog.cli.cluster.PortRange;
import io.tierlog.objectstore.s3.S3Clients;
import io.tierlog.systemtests.harness.Conditions;
import io.tierlog.systemtests.harness.Programs;
import io.tierlog.systemtests.harness.ServiceProcess;
import io.tierlog.systemtests.harness.TestCluster;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.S3Exception;

/** Runs {@code store proxy} in front of {@code store serve}, and controls it with {@code store faults}. */
class StoreCommandsTest {
    @TempDir
    Path directory;

    @Test
    void injectsAndEndsFaults() throws Exception {
        try (PortRange ports = PortRange.reserveRange()) {
            int storePort = ports.getBasePort();
            int proxyPort = storePort + 2;
            String endpoint = "http://127.0.0.1:" + proxyPort;
            try (var _ = startService("serve", "--directory=" + directory, "--port=" + storePort);
                    var _ = startService("proxy", "--backend=http://127.0.0.1:" + storePort, "--port=" + proxyPort);
                    S3Client client = S3Clients.createClient(TestCluster.createS3Config(URI.create(endpoint)))) {
                Conditions.waitUntil("the proxy forwards a listing", () -> countObjects(client) == 0);

                Programs.runTierlog("store", "faults", "--endpoint", endpoint, "--throttle-percent", "100")
                        .requireSuccess();
                assertThatThrownBy(() -> countObjects(client))
                        .isInstanceOfSatisfying(
                                S3Exception.class,
                                failure -> assertThat(failure.statusCode()).isEqualTo(503));

                Programs.runTierlog("store", "faults", "--endpoint", endpoint).requireSuccess();
                assertThat(countObjects(client)).isZero();
            }
        }
    }

    private ServiceProcess startService(String subcommand, String... options) throws IOException {
        ProcessBuilder builder = Programs.createTierlogProcess("store", subcommand);
        builder.command().addAll(List.of(options));
        return new ServiceProcess(builder, directory.resolve(subcommand + ".log"));
    }

    private static int countObjects(S3Client client) {
        return client.listObjectsV2(request -> request.bucket(TestCluster.BUCKET))
                .contents()
                .size();
    }
}
