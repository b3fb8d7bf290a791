package io.tierlog.systemtests.harness;

import io.tierlog.cli.cluster.PortRange;
import io.tierlog.objectstore.s3.S3Clients;
import java.io.Closeable;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import software.amazon.awssdk.services.s3.S3Client;

/** One MinIO node on loopback, with the bucket {@link TestCluster#BUCKET}. */
public final class MinioServer implements Closeable {
    private final PortRange ports = PortRange.reserveRange();
    private final ServiceProcess service;

    public MinioServer(Path directory) throws IOException, InterruptedException {
        Files.createDirectories(directory);
        ProcessBuilder builder = new ProcessBuilder(
                Programs.findProgram("minio"),
                "server",
                directory.resolve("data").toString(),
                "--address",
                getEndpoint().getAuthority(),
                "--certs-dir",
                directory.resolve("certs").toString());
        builder.environment()
                .putAll(Map.of(
                        "MINIO_ROOT_USER", TestCluster.ACCESS_KEY_ID,
                        "MINIO_ROOT_PASSWORD", TestCluster.SECRET_ACCESS_KEY,
                        "MINIO_UPDATE", "off",
                        "MINIO_BROWSER", "off",
                        "MINIO_CALLHOME_ENABLE", "off"));
        service = new ServiceProcess(builder, directory.resolve("node.log"));
        try (S3Client client = S3Clients.createClient(TestCluster.createS3Config(getEndpoint()))) {
            Conditions.waitUntil("MinIO has created the bucket", () -> {
                client.createBucket(request -> request.bucket(TestCluster.BUCKET));
                return true;
            });
        }
    }

    public URI getEndpoint() {
        return URI.create("http://127.0.0.1:" + ports.getBasePort());
    }

    @Override
    public void close() throws IOException {
        service.close();
        ports.close();
    }
}
