package io.tierlog.systemtests.security;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tierlog.metadata.access.AccessPolicy;
import io.tierlog.systemtests.harness.SecuredCluster;
import io.tierlog.systemtests.harness.TestClients;
import io.tierlog.systemtests.harness.TestCluster;
import io.tierlog.systemtests.protocol.RawConnection;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.concurrent.ExecutionException;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.ScramCredentialInfo;
import org.apache.kafka.clients.admin.UserScramCredentialAlteration;
import org.apache.kafka.clients.admin.UserScramCredentialDeletion;
import org.apache.kafka.clients.admin.UserScramCredentialUpsertion;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.acl.AccessControlEntry;
import org.apache.kafka.common.acl.AclBinding;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.acl.AclPermissionType;
import org.apache.kafka.common.errors.InvalidRequestException;
import org.apache.kafka.common.errors.TopicAuthorizationException;
import org.apache.kafka.common.message.InitProducerIdRequestData;
import org.apache.kafka.common.message.InitProducerIdResponseData;
import org.apache.kafka.common.message.MetadataRequestData;
import org.apache.kafka.common.message.SaslAuthenticateRequestData;
import org.apache.kafka.common.message.SaslAuthenticateResponseData;
import org.apache.kafka.common.message.SaslHandshakeRequestData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.resource.PatternType;
import org.apache.kafka.common.resource.ResourcePattern;
import org.apache.kafka.common.resource.ResourceType;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** The cluster has one broker, so every change is in its image when the change is acknowledged. */
class RevocationTest {
    @RegisterExtension
    static final TestCluster CLUSTER = new TestCluster().setControllerCount(1).setBrokerCount(1);

    private static SecuredCluster secured;

    @BeforeAll
    static void startCluster() throws Exception {
        secured = SecuredCluster.start(CLUSTER);
    }

    @Test
    void enforcesDenyForAddressRange() throws Exception {
        TopicPartition partition = new TopicPartition("ranges", 0);
        secured.clients()
                .getAdmin()
                .createTopics(List.of(new NewTopic(partition.topic(), 1, (short) 1)))
                .all()
                .get();
        TestClients user = secured.createUser("ranged");
        createBinding("ranged", "127.0.0.0/24", "ranges", AclPermissionType.ALLOW);
        createBinding("ranged", "10.0.0.0/8", "ranges", AclPermissionType.DENY);
        assertThat(user.getAdmin()
                        .describeTopics(List.of("ranges"))
                        .allTopicNames()
                        .get())
                .hasSize(1);
        user.produceValues(partition, List.of("allowed"));

        createBinding("ranged", "127.0.0.0/8", "ranges", AclPermissionType.DENY);
        assertThatThrownBy(user.getAdmin().describeTopics(List.of("ranges")).allTopicNames()::get)
                .hasCauseInstanceOf(TopicAuthorizationException.class);
        assertThatThrownBy(() -> user.produceValues(partition, List.of("denied")))
                .hasMessageContaining("AuthorizationException");
        assertThat(secured.clients().readValues(partition)).containsExactly("allowed");
    }

    @Test
    void refusesBindingThatWouldNotBeEnforced() {
        assertThatThrownBy(() -> createBinding("someone", "localhost", "events", AclPermissionType.DENY))
                .hasCauseInstanceOf(InvalidRequestException.class)
                .hasMessageContaining("host=localhost");
        assertThatThrownBy(() -> createBinding(SecuredCluster.SUPER_USER_NAME, "*", "events", AclPermissionType.DENY))
                .hasCauseInstanceOf(InvalidRequestException.class)
                .hasMessageContaining("super user");
    }

    @Test
    void refusesProducerIdWhenEveryWritableTopicIsDenied() throws Exception {
        secured.createUser("writer");
        createBinding("writer", "*", "written", AclPermissionType.ALLOW);
        try (RawConnection connection = secured.openSession("writer")) {
            assertThat(requestProducerId(connection)).isEqualTo(Errors.NONE);
            createBinding("writer", "*", "*", AclPermissionType.DENY);
            assertThat(requestProducerId(connection)).isEqualTo(Errors.CLUSTER_AUTHORIZATION_FAILED);
        }
    }

    @Test
    void closesIdleConnectionOfRecreatedUserButNotAfterPasswordChange() throws Exception {
        secured.createUser("idle");
        try (RawConnection connection = secured.openSession("idle")) {
            setPassword("idle", "second");
            connection.call(new MetadataRequestData(), 12);

            deleteUser("idle");
            secured.createUser("idle");
            assertThatThrownBy(() -> connection.call(new MetadataRequestData(), 12))
                    .isInstanceOf(IOException.class);
        }
        secured.openSession("idle").close();
    }

    @Test
    void refusesPendingLoginWithReplacedPassword() throws Exception {
        for (boolean deletesUser : List.of(true, false)) {
            secured.createUser("pending");
            try (RawConnection connection = secured.openConnection()) {
                connection.call(new SaslHandshakeRequestData().setMechanism("PLAIN"), 1);
                if (deletesUser) {
                    deleteUser("pending");
                }
                setPassword("pending", "replacement");
                SaslAuthenticateResponseData response = connection.call(
                        new SaslAuthenticateRequestData()
                                .setAuthBytes(
                                        ("\0pending\0" + SecuredCluster.PASSWORD).getBytes(StandardCharsets.UTF_8)),
                        2);
                assertThat(Errors.forCode(response.errorCode())).isEqualTo(Errors.SASL_AUTHENTICATION_FAILED);
            }
        }
    }

    private static Errors requestProducerId(RawConnection connection) throws IOException {
        InitProducerIdResponseData response =
                connection.call(new InitProducerIdRequestData().setTransactionalId(null), 4);
        return Errors.forCode(response.errorCode());
    }

    private static void createBinding(String userName, String host, String topicName, AclPermissionType type)
            throws ExecutionException, InterruptedException {
        AclBinding binding = new AclBinding(
                new ResourcePattern(ResourceType.TOPIC, topicName, PatternType.LITERAL),
                new AccessControlEntry("User:" + userName, host, AclOperation.ALL, type));
        secured.clients().getAdmin().createAcls(List.of(binding)).all().get();
    }

    private static void setPassword(String userName, String password) throws Exception {
        alterCredentials(AccessPolicy.MECHANISMS.stream()
                .<UserScramCredentialAlteration>map(mechanism ->
                        new UserScramCredentialUpsertion(userName, new ScramCredentialInfo(mechanism, 4096), password))
                .toList());
    }

    private static void deleteUser(String userName) throws Exception {
        alterCredentials(AccessPolicy.MECHANISMS.stream()
                .<UserScramCredentialAlteration>map(mechanism -> new UserScramCredentialDeletion(userName, mechanism))
                .toList());
    }

    private static void alterCredentials(List<UserScramCredentialAlteration> changes) throws Exception {
        secured.clients().getAdmin().alterUserScramCredentials(changes).all().get();
    }
}
