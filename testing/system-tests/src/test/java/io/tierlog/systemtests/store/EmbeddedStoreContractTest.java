package io.tierlog.systemtests.store;

import io.tierlog.common.Metrics;
import io.tierlog.localstore.EmbeddedStore;
import io.tierlog.objectstore.s3.S3ObjectStore;
import io.tierlog.systemtests.harness.TestCluster;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.io.TempDir;

class EmbeddedStoreContractTest extends ObjectStoreContract {
    private EmbeddedStore server;

    @BeforeAll
    void startStore(@TempDir Path directory) throws IOException {
        server = EmbeddedStore.start(directory, TestCluster.BUCKET, 0);
        store = new S3ObjectStore(TestCluster.createS3Config(server.getEndpoint()), new Metrics());
    }

    @AfterAll
    void stopStore() throws IOException {
        store.close();
        server.close();
    }
}
