package io.tierlog.systemtests.store;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierlog.common.Metrics;
import io.tierlog.localstore.proxy.FaultProxy;
import io.tierlog.objectstore.BucketCheck;
import io.tierlog.objectstore.ObjectStore;
import io.tierlog.objectstore.s3.S3Config;
import io.tierlog.objectstore.s3.S3ObjectStore;
import io.tierlog.systemtests.harness.MinioServer;
import io.tierlog.systemtests.harness.TestCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** MinIO checks signatures, so this also shows that the fault proxy keeps them valid. */
@Tag("external")
class MinioContractTest extends ObjectStoreContract {
    private MinioServer server;
    private FaultProxy proxy;

    @BeforeAll
    void startStore(@TempDir Path directory) throws Exception {
        server = new MinioServer(directory);
        proxy = FaultProxy.start(0, List.of(server.getEndpoint()));
        store = new S3ObjectStore(TestCluster.createS3Config(proxy.getEndpoint()), new Metrics());
    }

    @AfterAll
    void stopStore() throws IOException {
        store.close();
        proxy.close();
        server.close();
    }

    @Test
    void acceptsTheSignaturesOfTheDirectClient() {
        Metrics metrics = new Metrics();
        try (ObjectStore newStore = new S3ObjectStore(TestCluster.createS3Config(server.getEndpoint()), metrics)) {
            checkDirectClient(newStore, metrics);
        }
    }

    @Test
    void bucketCheckAcceptsOnlyValidCredentials() {
        assertThat(BucketCheck.findProblems(store, "test")).isEmpty();
        S3Config wrongSecret = S3Config.createForEndpoint(
                server.getEndpoint(), TestCluster.BUCKET, TestCluster.ACCESS_KEY_ID, "wrong");
        try (ObjectStore refusedStore = new S3ObjectStore(wrongSecret, new Metrics())) {
            assertThat(BucketCheck.findProblems(refusedStore, "test"))
                    .singleElement()
                    .asString()
                    .contains("ERROR", "credentials are invalid");
        }
    }
}
