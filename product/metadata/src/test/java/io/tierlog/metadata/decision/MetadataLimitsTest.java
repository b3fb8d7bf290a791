package io.tierlog.metadata.decision;

import static io.tierlog.metadata.decision.TestCluster.assertRefused;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tierlog.metadata.BrokerRegistration;
import io.tierlog.metadata.MetadataLimits;
import io.tierlog.metadata.MetadataPosition;
import io.tierlog.metadata.MetadataRecord;
import io.tierlog.metadata.access.AclEntry;
import io.tierlog.metadata.access.QuotaEntity;
import io.tierlog.metadata.access.ScramCredential;
import io.tierlog.metadata.access.ScramIdentity;
import io.tierlog.metadata.codec.MetadataCodec;
import io.tierlog.metadata.rpc.BrokerStart;
import io.tierlog.metadata.rpc.ControllerRequest;
import io.tierlog.metadata.rpc.ControllerRequest.AlterAcls;
import io.tierlog.metadata.rpc.ControllerRequest.AlterQuotas;
import io.tierlog.metadata.rpc.ControllerRequest.AlterScramCredential;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.ScramMechanism;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.acl.AclPermissionType;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.resource.PatternType;
import org.apache.kafka.common.resource.ResourceType;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The limits of a cluster whose smallest broker has 1 GiB or 4 GiB. A restart is the decoding of a snapshot. */
class MetadataLimitsTest {
    enum Kind {
        CREDENTIAL,
        BINDING,
        QUOTA
    }

    private final TestCluster cluster = new TestCluster(5);

    @ParameterizedTest
    @CsvSource({"1024,32768", "4096,120000", "65536,120000"})
    void limitsReplicas(int memoryMib, int maxReplicaCount) {
        setMemory(memoryMib);
        cluster.createTopic("first", maxReplicaCount / 5 - 1, 5);
        restartController();

        int remainingCount = 5 + maxReplicaCount % 5;
        assertRefused(Errors.POLICY_VIOLATION, () -> cluster.createTopic("second", remainingCount + 1, 1));
        assertThat(cluster.createTopic("second", remainingCount, 1).partitions())
                .hasSize(remainingCount);
    }

    /** With 1 GiB, the entries reach 36 MiB at their estimates of 510, 287 and 353 bytes. */
    @ParameterizedTest
    @CsvSource({
        "1024,CREDENTIAL,74017", "1024,BINDING,131528", "1024,QUOTA,106936",
        "4096,CREDENTIAL,200000", "4096,BINDING,200000", "4096,QUOTA,200000"
    })
    void limitsAccessControlEntries(int memoryMib, Kind kind, int maxCount) {
        setMemory(memoryMib);
        // Replaying records is much faster than deciding and encoding each request.
        cluster.image = cluster.image.applyEntry(
                new MetadataPosition(1, cluster.image.position().index() + 1),
                IntStream.range(1, maxCount)
                        .mapToObj(index -> createRecord(kind, index))
                        .toList());
        cluster.sendRequest(createRequest(kind, maxCount));
        restartController();

        assertRefused(Errors.POLICY_VIOLATION, () -> cluster.sendRequest(createRequest(kind, 0)));
        cluster.sendRequest(createRequest(kind, 1));
    }

    @Test
    void acceptsReplacementsAndRemovalsAboveALoweredLimit() {
        Stream.of(Kind.values()).forEach(kind -> cluster.sendRequest(createRequest(kind, 1)));
        setMemory(0.01);

        Stream.of(Kind.values()).forEach(kind -> cluster.sendRequest(createRequest(kind, 1)));
        assertThatThrownBy(() -> cluster.sendRequest(createRequest(Kind.QUOTA, 2)))
                .hasMessageContaining("smallest heap");
        long previousBytes = cluster.image.accessControl().sizeBytes();
        cluster.sendRequest(new AlterAcls(List.of(), List.of(createBinding(1))));
        assertThat(cluster.image.accessControl().sizeBytes()).isEqualTo(previousBytes - 287);
    }

    @ParameterizedTest
    @CsvSource({"5,65536,30000", "100,65536,100000", "150,65536,120000", "150,4096,32768"})
    void limitsPartitionsByTheBrokerCountAndTheSmallestHeap(int brokerCount, int memoryMib, int maxPartitionCount) {
        setMemory(memoryMib);
        for (int brokerId = 6; brokerId <= brokerCount; brokerId++) {
            cluster.registerBroker(cluster.createStart(brokerId, cluster.createId(), null, false));
        }
        assertThat(MetadataLimits.computeMaxPartitionCount(cluster.image)).isEqualTo(maxPartitionCount);
    }

    private void setMemory(double memoryMib) {
        BrokerRegistration broker = cluster.image.getBroker(5);
        cluster.registerBroker(new BrokerStart(
                TestCluster.CLUSTER_ID,
                5,
                cluster.createId(),
                broker.directoryId(),
                broker.clientAddress(),
                null,
                broker.replicationAddress(),
                null,
                1,
                false,
                (long) (memoryMib * (3 << 17))));
    }

    private void restartController() {
        cluster.image = MetadataCodec.decodeSnapshot(MetadataCodec.encodeSnapshot(cluster.image));
    }

    private static ControllerRequest<?> createRequest(Kind kind, int index) {
        return switch (createRecord(kind, index)) {
            case MetadataRecord.ScramCredentialChanged change ->
                new AlterScramCredential(change.identity(), change.credential());
            case MetadataRecord.QuotasChanged change ->
                new AlterQuotas(change.entity(), change.quotas(), List.of(), false);
            default -> new AlterAcls(List.of(createBinding(index)), List.of());
        };
    }

    private static MetadataRecord createRecord(Kind kind, int index) {
        return switch (kind) {
            case CREDENTIAL ->
                new MetadataRecord.ScramCredentialChanged(
                        new ScramIdentity(formatName(index), ScramMechanism.SCRAM_SHA_512),
                        new ScramCredential("s".repeat(15), "k".repeat(88), "k".repeat(88), 4096, 1));
            case BINDING -> new MetadataRecord.AclsChanged(List.of(createBinding(index)), List.of());
            case QUOTA ->
                new MetadataRecord.QuotasChanged(
                        new QuotaEntity(formatName(index), null), new TreeMap<>(Map.of("producer_byte_rate", 1e6)));
        };
    }

    private static AclEntry createBinding(int index) {
        return new AclEntry(
                ResourceType.TOPIC,
                PatternType.LITERAL,
                "telematics",
                "User:" + formatName(index),
                "*",
                AclOperation.WRITE,
                AclPermissionType.ALLOW);
    }

    private static String formatName(int index) {
        return "vehicle-" + (1_000_000 + index);
    }
}
