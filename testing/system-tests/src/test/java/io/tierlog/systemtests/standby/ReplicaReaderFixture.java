package io.tierlog.systemtests.standby;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierlog.cli.cluster.NodeName;
import io.tierlog.localstore.EmbeddedStore;
import io.tierlog.localstore.proxy.Fault;
import io.tierlog.localstore.proxy.FaultProxy;
import io.tierlog.localstore.proxy.FaultRule;
import io.tierlog.localstore.proxy.ProxyStatistics;
import io.tierlog.systemtests.harness.BucketReplicator;
import io.tierlog.systemtests.harness.CommandResult;
import io.tierlog.systemtests.harness.NodeSettings;
import io.tierlog.systemtests.harness.Programs;
import io.tierlog.systemtests.harness.TestCluster;
import io.tierlog.systemtests.operations.Monitoring;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;

/** A replica of a running cluster's bucket, which the cluster's only reader uses with read-only access and without controllers. */
record ReplicaReaderFixture(TestCluster cluster, BucketReplicator replicator, FaultProxy proxy) {
    static final NodeName READER = NodeName.nameReader(1);

    static ReplicaReaderFixture start(TestCluster cluster, Duration maxDelay, long seed) throws Exception {
        cluster.killNodes(READER);
        Path directory = cluster.getDirectory().getPath().resolve("replica-store");
        BucketReplicator replicator = cluster.addResource(
                new BucketReplicator(cluster.getDirectory().getObjectStoreDirectory(), directory, maxDelay, seed));
        EmbeddedStore store = cluster.addResource(EmbeddedStore.start(directory, TestCluster.BUCKET, 0));
        FaultProxy proxy = cluster.addResource(FaultProxy.start(0, List.of(store.getEndpoint())));
        proxy.setRules(Stream.of("PUT", "POST", "DELETE")
                .map(FaultRule.injectFault(Fault.ACCESS_DENIED)::withMethod)
                .toList());
        NodeSettings.changeSetting(cluster, "metadata.source", "bucket", READER);
        NodeSettings.changeSetting(cluster, "controllers", "", READER);
        NodeSettings.changeSetting(cluster, "store.endpoint", proxy.getEndpoint(), READER);
        cluster.startNodes(READER);
        return new ReplicaReaderFixture(cluster, replicator, proxy);
    }

    double getMetric(String name) throws IOException, InterruptedException {
        return Monitoring.getMetric(cluster, READER, "tierlog_" + name);
    }

    /** Runs {@code standby status} with the reader's configuration. */
    CommandResult runStatus(String... options) throws IOException, InterruptedException {
        ProcessBuilder builder = Programs.createTierlogProcess(
                "standby",
                "status",
                "--config=" + cluster.getDirectory().getNode(READER).getConfigFile());
        builder.command().addAll(List.of(options));
        return Programs.runProgram(builder, "").requireSuccess();
    }

    void assertNoWriteAndNoDamage() throws IOException, InterruptedException {
        ProxyStatistics statistics = proxy.getStatistics();
        assertThat(statistics.total().getCount()).isPositive();
        assertThat(statistics.getFaultCount(Fault.ACCESS_DENIED)).isZero();
        assertThat(getMetric("tiering_damaged_responses_total")).isZero();
    }
}
