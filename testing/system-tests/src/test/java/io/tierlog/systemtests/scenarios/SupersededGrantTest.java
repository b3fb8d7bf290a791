package io.tierlog.systemtests.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierlog.cli.cluster.NodeName;
import io.tierlog.systemtests.harness.Conditions;
import io.tierlog.systemtests.harness.SecuredCluster;
import io.tierlog.systemtests.harness.TestCluster;
import io.tierlog.systemtests.protocol.RawConnection;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.common.acl.AccessControlEntry;
import org.apache.kafka.common.acl.AclBinding;
import org.apache.kafka.common.acl.AclBindingFilter;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.acl.AclPermissionType;
import org.apache.kafka.common.message.CreateAclsRequestData;
import org.apache.kafka.common.message.CreateAclsResponseData;
import org.apache.kafka.common.message.DeleteAclsRequestData;
import org.apache.kafka.common.message.DeleteAclsResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.CreateAclsRequest;
import org.apache.kafka.common.requests.DeleteAclsRequest;
import org.apache.kafka.common.resource.PatternType;
import org.apache.kafka.common.resource.ResourcePattern;
import org.apache.kafka.common.resource.ResourceType;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** A removal and two grants wait at the paused broker 1, while broker 2 revokes one of the grants. */
class SupersededGrantTest {
    private static final NodeName BROKER = NodeName.nameBroker(1);
    private static final Duration CLIENT_TIMEOUT = Duration.ofSeconds(3);
    private static final AclBinding ABSENT = createGrant("absent");
    private static final AclBinding REVOKED = createGrant("revoked");
    private static final AclBinding UNRELATED = createGrant("unrelated");

    @RegisterExtension
    final TestCluster cluster = new TestCluster().setControllerCount(1).setBrokerCount(2);

    @Test
    void refusesOnlyTheDelayedGrantThatARevocationMatches() throws Exception {
        SecuredCluster secured = SecuredCluster.start(cluster);
        try (RawConnection delayed = secured.openSession(SecuredCluster.SUPER_USER_NAME);
                RawConnection current = secured.openSession(NodeName.nameBroker(2), SecuredCluster.SUPER_USER_NAME)) {
            cluster.pauseNodes(BROKER);
            try {
                delayed.sendRequest(createDeletion(ABSENT), 3);
                delayed.sendRequest(
                        new CreateAclsRequestData()
                                .setCreations(List.of(
                                        CreateAclsRequest.aclCreation(REVOKED),
                                        CreateAclsRequest.aclCreation(UNRELATED))),
                        3);
                Thread.sleep(CLIENT_TIMEOUT);
                DeleteAclsResponseData revocation = current.call(createDeletion(ABSENT, REVOKED), 3);
                assertThat(revocation.filterResults())
                        .extracting(result -> Errors.forCode(result.errorCode()))
                        .containsExactly(Errors.NONE, Errors.NONE);
            } finally {
                cluster.resumeNodes(BROKER);
            }

            DeleteAclsResponseData removal = delayed.receiveResponse();
            CreateAclsResponseData grants = delayed.receiveResponse();

            assertThat(removal.filterResults().getFirst().errorCode()).isZero();
            assertThat(grants.results())
                    .extracting(result -> Errors.forCode(result.errorCode()))
                    .containsExactly(Errors.NOT_CONTROLLER, Errors.NONE);
        }
        Admin admin = secured.clients().getAdmin();
        Conditions.waitUntil(
                "only the unrelated grant is listed",
                () -> List.copyOf(admin.describeAcls(AclBindingFilter.ANY)
                                .values()
                                .get())
                        .equals(List.of(UNRELATED)));
    }

    private static DeleteAclsRequestData createDeletion(AclBinding... bindings) {
        return new DeleteAclsRequestData()
                .setFilters(Stream.of(bindings)
                        .map(binding -> DeleteAclsRequest.deleteAclsFilter(binding.toFilter()))
                        .toList());
    }

    private static AclBinding createGrant(String topicName) {
        return new AclBinding(
                new ResourcePattern(ResourceType.TOPIC, topicName, PatternType.LITERAL),
                new AccessControlEntry("User:a", "*", AclOperation.READ, AclPermissionType.ALLOW));
    }
}
