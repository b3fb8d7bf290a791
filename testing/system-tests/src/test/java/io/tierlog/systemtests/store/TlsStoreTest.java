package io.tierlog.systemtests.store;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierlog.benchmark.compare.TestAuthority;
import io.tierlog.common.Metrics;
import io.tierlog.common.config.NodeConfig;
import io.tierlog.objectstore.BucketCheck;
import io.tierlog.objectstore.ObjectStore;
import io.tierlog.objectstore.s3.S3Config;
import io.tierlog.objectstore.s3.S3ObjectStore;
import io.tierlog.systemtests.harness.CommandResult;
import io.tierlog.systemtests.harness.MinioServer;
import io.tierlog.systemtests.harness.Programs;
import io.tierlog.systemtests.harness.TestClients;
import io.tierlog.systemtests.harness.TestCluster;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.S3Object;

/** A cluster on a MinIO node that has a certificate from a private authority and a key for server-side encryption. */
@Tag("external")
class TlsStoreTest {
    private static final TopicPartition PARTITION = new TopicPartition("events", 0);

    @RegisterExtension
    final TestCluster cluster = new TestCluster();

    @Test
    void trustsOnlyTheNamedAuthorityAndEncryptsEveryObject(@TempDir Path directory) throws Exception {
        TestAuthority authority = new TestAuthority(directory.resolve("authority"));
        MinioServer minio = cluster.addResource(new MinioServer(directory.resolve("minio"), authority));
        Path otherCaFile = new TestAuthority(directory.resolve("other")).getAuthorityFile();
        Path emptyFile = Files.createFile(directory.resolve("empty.pem"));

        assertThat(startCluster(minio, emptyFile, "AES256").stderr())
                .contains("Invalid setting store.ca.file=" + emptyFile);
        assertThat(startCluster(minio, otherCaFile, "on").stderr()).contains("store.sse", "expected AES256");
        try (ObjectStore store = createStore(minio, otherCaFile, new Metrics())) {
            assertThat(BucketCheck.findProblems(store, "test"))
                    .singleElement()
                    .asString()
                    .contains("TLS handshake failed", "store.ca.file");
        }
        Metrics metrics = new Metrics();
        try (ObjectStore store = createStore(minio, authority.getAuthorityFile(), metrics)) {
            ObjectStoreContract.checkDirectClient(store, metrics);
        }

        assertThat(startCluster(minio, authority.getAuthorityFile(), "aes256")
                        .requireSuccess()
                        .stderr())
                .doesNotContain("Bucket check");
        TestClients clients = cluster.getClients();
        clients.createTopic(new NewTopic(PARTITION.topic(), 1, (short) 1).configs(Map.of("local.retention.ms", "0")));
        List<String> values = createIncompressibleValues();
        clients.produceValues(PARTITION, values);
        clients.flushAndEvict(PARTITION.topic());
        cluster.stopNodes();
        cluster.startNodes();
        assertThat(clients.readValues(PARTITION).equals(values))
                .as("the records are read from the store")
                .isTrue();

        cluster.stopNodes();
        try (S3Client client = minio.createClient()) {
            List<S3Object> objects = client.listObjectsV2(request -> request.bucket(TestCluster.BUCKET))
                    .contents();
            assertThat(objects)
                    .anyMatch(object -> object.key().startsWith("metadata/"))
                    .anyMatch(object -> object.eTag().contains("-"));
            for (S3Object object : objects) {
                assertThat(client.headObject(request ->
                                        request.bucket(TestCluster.BUCKET).key(object.key()))
                                .serverSideEncryptionAsString())
                        .as(object.key())
                        .isEqualTo("AES256");
            }
        }
    }

    private CommandResult startCluster(MinioServer minio, Path caFile, String encryption) throws Exception {
        return Programs.runTierlog(
                "cluster",
                "start",
                "--directory=" + cluster.getDirectory().getPath(),
                "--base-port=" + cluster.getBasePort(),
                "--brokers=1",
                "--controllers=1",
                "--s3-endpoint=" + minio.getEndpoint(),
                "--s3-bucket=" + TestCluster.BUCKET,
                "--set=store.ca.file=" + caFile,
                "--set=store.sse=" + encryption);
    }

    /** Returns enough for a multipart upload. */
    private static List<String> createIncompressibleValues() {
        Random random = new Random(1);
        byte[] bytes = new byte[300_000];
        return Stream.generate(() -> {
                    random.nextBytes(bytes);
                    return Base64.getEncoder().encodeToString(bytes);
                })
                .limit(40)
                .toList();
    }

    private static ObjectStore createStore(MinioServer minio, Path caFile, Metrics metrics) {
        NodeConfig.Store settings = new NodeConfig.Store(
                TestCluster.BUCKET,
                minio.getEndpoint(),
                S3Config.DEFAULT_ENDPOINT_REGION,
                caFile,
                null,
                NodeConfig.StoreApi.S3);
        return new S3ObjectStore(
                new S3Config(
                        settings,
                        TestCluster.createS3Config(minio.getEndpoint()).credentialsProvider()),
                metrics);
    }
}
