package io.tierlog.systemtests.harness;

import io.tierlog.benchmark.compare.TestAuthority;
import io.tierlog.cli.cluster.PortRange;
import io.tierlog.common.config.NodeConfig;
import io.tierlog.common.config.SecurityConfig;
import io.tierlog.objectstore.s3.S3Clients;
import io.tierlog.objectstore.s3.S3Config;
import java.io.Closeable;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Base64;
import java.util.Map;
import software.amazon.awssdk.services.s3.S3Client;

/** One MinIO node on loopback, with the bucket {@link TestCluster#BUCKET}. */
public final class MinioServer implements Closeable {
    private final PortRange ports = PortRange.reserveRange();
    private final ServiceProcess service;
    private final Path caFile;

    public MinioServer(Path directory) throws IOException, InterruptedException {
        this(directory, null);
    }

    /** With an {@code authority}, the node serves only TLS, and encrypts the objects whose upload requests it. */
    public MinioServer(Path directory, TestAuthority authority) throws IOException, InterruptedException {
        Path certificateDirectory = Files.createDirectories(directory.resolve("certs"));
        caFile = authority == null ? null : authority.getAuthorityFile();
        ProcessBuilder builder = new ProcessBuilder(
                Programs.findProgram("minio"),
                "server",
                directory.resolve("data").toString(),
                "--address",
                getEndpoint().getAuthority(),
                "--certs-dir",
                certificateDirectory.toString());
        builder.environment()
                .putAll(Map.of(
                        "MINIO_ROOT_USER", TestCluster.ACCESS_KEY_ID,
                        "MINIO_ROOT_PASSWORD", TestCluster.SECRET_ACCESS_KEY,
                        "MINIO_UPDATE", "off",
                        "MINIO_BROWSER", "off",
                        "MINIO_CALLHOME_ENABLE", "off"));
        if (authority != null) {
            SecurityConfig.TlsFiles files = authority.issueCertificate("minio");
            Files.copy(files.certificateFile(), certificateDirectory.resolve("public.crt"));
            Files.copy(files.keyFile(), certificateDirectory.resolve("private.key"));
            builder.environment()
                    .put(
                            "MINIO_KMS_SECRET_KEY",
                            "test-key:" + Base64.getEncoder().encodeToString(new byte[32]));
        }
        service = new ServiceProcess(builder, directory.resolve("node.log"));
        try (S3Client client = createClient()) {
            Conditions.waitUntil("MinIO has created the bucket", () -> {
                client.createBucket(request -> request.bucket(TestCluster.BUCKET));
                return true;
            });
        }
    }

    public S3Client createClient() {
        return S3Clients.createClient(new S3Config(
                new NodeConfig.Store(
                        TestCluster.BUCKET,
                        getEndpoint(),
                        S3Config.DEFAULT_ENDPOINT_REGION,
                        caFile,
                        null,
                        NodeConfig.StoreApi.S3),
                TestCluster.createS3Config(getEndpoint()).credentialsProvider()));
    }

    public URI getEndpoint() {
        return URI.create((caFile == null ? "http" : "https") + "://127.0.0.1:" + ports.getBasePort());
    }

    @Override
    public void close() throws IOException {
        service.close();
        ports.close();
    }
}
