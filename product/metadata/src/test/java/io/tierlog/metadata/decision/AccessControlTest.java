package io.tierlog.metadata.decision;

import static io.tierlog.metadata.decision.TestCluster.assertRefused;
import static org.assertj.core.api.Assertions.assertThat;

import io.tierlog.metadata.access.AccessControl;
import io.tierlog.metadata.access.AclEntry;
import io.tierlog.metadata.access.QuotaEntity;
import io.tierlog.metadata.access.ScramCredential;
import io.tierlog.metadata.access.ScramIdentity;
import io.tierlog.metadata.codec.MetadataCodec;
import io.tierlog.metadata.rpc.ControllerRequest.AlterAcls;
import io.tierlog.metadata.rpc.ControllerRequest.AlterQuotas;
import io.tierlog.metadata.rpc.ControllerRequest.AlterScramCredential;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.apache.kafka.clients.admin.ScramMechanism;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.acl.AclPermissionType;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.resource.PatternType;
import org.apache.kafka.common.resource.ResourceType;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class AccessControlTest {
    private static final ScramIdentity USER = new ScramIdentity("dispatch", ScramMechanism.SCRAM_SHA_512);
    private static final ScramCredential CREDENTIAL = new ScramCredential("c2FsdA==", "c3RvcmVk", "c2VydmVy", 4096, 0);
    private static final QuotaEntity ENTITY = new QuotaEntity(null, QuotaEntity.DEFAULT_NAME);

    private final TestCluster cluster = new TestCluster(1);

    @Test
    void storesAndRemovesEntriesWithoutPrintingSecrets() {
        AclEntry acl = createAcl(AclOperation.READ);
        AlterScramCredential request = new AlterScramCredential(USER, CREDENTIAL);
        cluster.sendRequest(request);
        cluster.sendRequest(new AlterAcls(List.of(acl), List.of()));
        cluster.sendRequest(createQuotaRequest(1000));
        AccessControl access = MetadataCodec.decodeSnapshot(MetadataCodec.encodeSnapshot(cluster.image))
                .accessControl();
        assertThat(access.credentials()).containsEntry(USER, CREDENTIAL.withUserId(getUserId(USER)));
        assertThat(access.acls()).containsExactly(acl);
        assertThat(access.quotas().get(ENTITY)).containsEntry("producer_byte_rate", 1000.0);
        assertThat(cluster.image + " " + request)
                .doesNotContain(CREDENTIAL.salt(), CREDENTIAL.storedKey(), CREDENTIAL.serverKey());

        cluster.sendRequest(new AlterScramCredential(USER, null));
        cluster.sendRequest(new AlterAcls(List.of(), List.of(acl)));
        cluster.sendRequest(new AlterQuotas(ENTITY, new TreeMap<>(), List.of("producer_byte_rate"), false));
        assertThat(cluster.image.accessControl()).isEqualTo(AccessControl.EMPTY);
    }

    @Test
    void keepsUserIdUntilLastCredentialIsDeleted() {
        ScramIdentity secondIdentity = new ScramIdentity(USER.userName(), ScramMechanism.SCRAM_SHA_256);
        cluster.sendRequest(new AlterScramCredential(USER, CREDENTIAL));
        long firstId = getUserId(USER);
        cluster.sendRequest(new AlterScramCredential(secondIdentity, CREDENTIAL));
        cluster.sendRequest(new AlterScramCredential(USER, null));
        assertThat(getUserId(secondIdentity)).isEqualTo(firstId);

        cluster.sendRequest(new AlterScramCredential(secondIdentity, null));
        cluster.sendRequest(new AlterScramCredential(USER, CREDENTIAL));
        assertThat(getUserId(USER)).isNotEqualTo(firstId);
    }

    @Test
    void refusesInvalidEntries() {
        assertRefused(Errors.RESOURCE_NOT_FOUND, () -> cluster.sendRequest(new AlterScramCredential(USER, null)));
        assertRefused(
                Errors.UNACCEPTABLE_CREDENTIAL,
                () -> cluster.sendRequest(
                        new AlterScramCredential(USER, new ScramCredential("YQ==", "YQ==", "YQ==", 1, 0))));
        assertRefused(
                Errors.INVALID_REQUEST,
                () -> cluster.sendRequest(new AlterAcls(List.of(createAcl(AclOperation.ANY)), List.of())));
        assertRefused(Errors.INVALID_REQUEST, () -> cluster.sendRequest(createQuotaRequest(Double.NaN)));
    }

    @ParameterizedTest
    @CsvSource({
        "TOPIC, LITERAL, events, User:a, localhost, READ",
        "TOPIC, LITERAL, events, User:a, 10.0.0.0/33, READ",
        "TOPIC, LITERAL, events, user:a, *, READ",
        "TOPIC, LITERAL, events, Group:a, *, READ",
        "TOPIC, LITERAL, events, User:, *, READ",
        "TOPIC, LITERAL, events*, User:a, *, READ",
        "TOPIC, PREFIXED, *, User:a, *, READ",
        "TOPIC, LITERAL, events, User:a, *, IDEMPOTENT_WRITE",
        "GROUP, LITERAL, billing, User:a, *, WRITE",
        "CLUSTER, LITERAL, kafka-cluster, User:a, *, WRITE",
        "CLUSTER, LITERAL, production, User:a, *, ALTER"
    })
    void refusesBindingThatNoRequestCanMatch(
            ResourceType type,
            PatternType pattern,
            String name,
            String principal,
            String host,
            AclOperation operation) {
        AclEntry acl = new AclEntry(type, pattern, name, principal, host, operation, AclPermissionType.DENY);
        assertRefused(Errors.INVALID_REQUEST, () -> cluster.sendRequest(new AlterAcls(List.of(acl), List.of())));
    }

    private long getUserId(ScramIdentity identity) {
        return cluster.image.accessControl().credentials().get(identity).userId();
    }

    private static AclEntry createAcl(AclOperation operation) {
        return new AclEntry(
                ResourceType.TOPIC,
                PatternType.PREFIXED,
                "events",
                "User:dispatch",
                "*",
                operation,
                AclPermissionType.ALLOW);
    }

    private static AlterQuotas createQuotaRequest(double bytesPerSecond) {
        return new AlterQuotas(ENTITY, new TreeMap<>(Map.of("producer_byte_rate", bytesPerSecond)), List.of(), false);
    }
}
