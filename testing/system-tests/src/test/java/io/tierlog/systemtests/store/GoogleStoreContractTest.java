package io.tierlog.systemtests.store;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierlog.common.Metrics;
import io.tierlog.common.config.NodeConfig;
import io.tierlog.localstore.EmbeddedStore;
import io.tierlog.objectstore.BucketCheck;
import io.tierlog.objectstore.ObjectStore;
import io.tierlog.objectstore.s3.S3Config;
import io.tierlog.objectstore.s3.S3ObjectStore;
import io.tierlog.systemtests.harness.TestCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;
import software.amazon.awssdk.auth.credentials.StaticCredentialsProvider;

class GoogleStoreContractTest extends ObjectStoreContract {
    private static final String SECRET = "secret";

    private EmbeddedStore backend;
    private GoogleStoreModel model;

    @BeforeAll
    void startStore(@TempDir Path directory) throws IOException {
        backend = EmbeddedStore.start(directory, TestCluster.BUCKET, 0);
        model = new GoogleStoreModel(backend.getEndpoint(), SECRET);
        store = createStore("gcs", SECRET);
    }

    @AfterAll
    void stopStore() throws IOException {
        store.close();
        model.close();
        backend.close();
    }

    @Test
    void acceptsTheSignaturesOfTheDirectClient() {
        Metrics metrics = new Metrics();
        try (ObjectStore newStore = createStore("gcs", SECRET, metrics)) {
            checkDirectClient(newStore, metrics);
        }
    }

    @Test
    void passesTheBucketCheck() {
        assertThat(BucketCheck.findProblems(store, "gcs")).isEmpty();
    }

    @Test
    void refusesTheS3ApiAndNamesTheSetting() {
        try (ObjectStore s3Store = createStore("s3", SECRET)) {
            assertThat(BucketCheck.findProblems(s3Store, "s3")).singleElement().satisfies(problem -> {
                assertThat(problem.severity()).isEqualTo(BucketCheck.Severity.UNSUPPORTED);
                assertThat(problem.message()).contains("store.api=gcs");
            });
            assertThat(BucketCheck.findProblems(s3Store, "s3", false))
                    .extracting(BucketCheck.Problem::severity)
                    .containsExactly(BucketCheck.Severity.WARNING);
        }
    }

    @Test
    void reportsAWrongSecret() {
        try (ObjectStore refusedStore = createStore("gcs", "other")) {
            assertThat(BucketCheck.findProblems(refusedStore, "refused"))
                    .singleElement()
                    .asString()
                    .contains("SignatureDoesNotMatch");
        }
    }

    private ObjectStore createStore(String api, String secret) {
        return createStore(api, secret, new Metrics());
    }

    private ObjectStore createStore(String api, String secret, Metrics metrics) {
        NodeConfig.Store settings = NodeConfig.Store.parse(Map.of(
                "store.bucket",
                TestCluster.BUCKET,
                "store.endpoint",
                model.getEndpoint().toString(),
                "store.region",
                "auto",
                "store.api",
                api));
        return new S3ObjectStore(
                new S3Config(settings, StaticCredentialsProvider.create(AwsBasicCredentials.create("GOOG1E", secret))),
                metrics);
    }
}
