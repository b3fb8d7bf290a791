package io.tierlog.systemtests.protocol;

import static io.tierlog.systemtests.protocol.Limit.CLOSED;

import io.tierlog.common.config.ProcessBudget;
import io.tierlog.systemtests.harness.SecuredCluster;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.ScramCredentialInfo;
import org.apache.kafka.clients.admin.ScramMechanism;
import org.apache.kafka.clients.admin.UserScramCredentialUpsertion;
import org.apache.kafka.common.acl.AccessControlEntry;
import org.apache.kafka.common.acl.AclBinding;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.acl.AclPermissionType;
import org.apache.kafka.common.message.ApiVersionsRequestData;
import org.apache.kafka.common.message.ApiVersionsResponseData;
import org.apache.kafka.common.message.DeleteAclsRequestData;
import org.apache.kafka.common.message.DeleteAclsResponseData;
import org.apache.kafka.common.message.SaslAuthenticateRequestData;
import org.apache.kafka.common.message.SaslAuthenticateResponseData;
import org.apache.kafka.common.message.SaslHandshakeRequestData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.quota.ClientQuotaAlteration;
import org.apache.kafka.common.quota.ClientQuotaEntity;
import org.apache.kafka.common.resource.PatternType;
import org.apache.kafka.common.resource.ResourcePattern;
import org.apache.kafka.common.resource.ResourceType;

/** The limits of logins, credentials, ACL bindings and quotas, on a cluster with TLS and authentication. */
record AccessLimits(SecuredCluster cluster, ProcessBudget budget) {
    /** The estimated heap of a binding with the longest names, which are not Latin-1. */
    private static final int LARGEST_BINDING_BYTES = 2305;

    List<Limit> listSizeLimits() {
        return List.of(
                new Limit("request bytes before the login", 4096, CLOSED, this::requestVersions),
                new Limit("SASL message bytes", 1024, Errors.SASL_AUTHENTICATION_FAILED, this::sendSaslMessage),
                new Limit(
                        "user name length",
                        512,
                        Errors.UNACCEPTABLE_CREDENTIAL,
                        length -> awaitError(getAdmin()
                                .alterUserScramCredentials(List.of(new UserScramCredentialUpsertion(
                                        "u".repeat(length),
                                        new ScramCredentialInfo(ScramMechanism.SCRAM_SHA_256, 4096),
                                        new byte[1],
                                        new byte[16])))
                                .all())),
                new Limit(
                        "quota entity name length",
                        512,
                        Errors.INVALID_REQUEST,
                        length -> awaitError(getAdmin()
                                .alterClientQuotas(List.of(new ClientQuotaAlteration(
                                        new ClientQuotaEntity(Map.of(ClientQuotaEntity.USER, "q".repeat(length))),
                                        List.of(new ClientQuotaAlteration.Op("producer_byte_rate", 1e6)))))
                                .all())),
                new Limit(
                        "resource name length",
                        512,
                        Errors.INVALID_REQUEST,
                        length -> awaitError(getAdmin()
                                .createAcls(List.of(createBinding("r".repeat(length), "User:reader")))
                                .all())));
    }

    List<Limit> listCapacityLimits() {
        // The users and the entries of the other limits take less than ten such bindings.
        int maxBindingCount = (int) (budget.heap().getTotalBytes() * 3 / 32 / LARGEST_BINDING_BYTES);
        return List.of(
                new Limit(
                        "largest bindings",
                        maxBindingCount - 10,
                        maxBindingCount + 1,
                        Errors.POLICY_VIOLATION,
                        Limit.createFillingProbe(2000, this::createLargestBindings)),
                // A filter is refused if the earlier ones have examined more than 2 million bindings.
                new Limit(
                        "DeleteAcls filters that examine all bindings",
                        2_000_000 / maxBindingCount + 1,
                        2_000_000 / (maxBindingCount - 10) + 2,
                        Errors.POLICY_VIOLATION,
                        count -> deleteBindings(count, "User:absent")));
    }

    /** A filter is refused if the earlier ones have matched more than 200,000 bindings. It needs free memory. */
    Limit createMatchLimit() {
        return new Limit("DeleteAcls filters that match 1,000 bindings", 201, Errors.POLICY_VIOLATION, count -> {
            getAdmin()
                    .createAcls(IntStream.range(0, 1000)
                            .mapToObj(index -> createBinding("group-" + index, "User:matched"))
                            .toList())
                    .all()
                    .get();
            return deleteBindings(count, "User:matched");
        });
    }

    /** Sends {@code filterCount} filters for all bindings of {@code principal}. */
    private Errors deleteBindings(int filterCount, String principal) throws IOException {
        var filter = new DeleteAclsRequestData.DeleteAclsFilter()
                .setResourceTypeFilter(ResourceType.ANY.code())
                .setResourceNameFilter(null)
                .setPatternTypeFilter(PatternType.ANY.code())
                .setPrincipalFilter(principal)
                .setHostFilter(null)
                .setOperation(AclOperation.ANY.code())
                .setPermissionType(AclPermissionType.ANY.code());
        try (RawConnection connection = cluster.openConnection()) {
            SecuredCluster.logIn(connection, SecuredCluster.SUPER_USER_NAME, SecuredCluster.PASSWORD);
            DeleteAclsResponseData response = connection.call(
                    new DeleteAclsRequestData().setFilters(Collections.nCopies(filterCount, filter)), 3);
            return Limit.findError(response.filterResults().stream().mapToInt(result -> result.errorCode()));
        }
    }

    private Errors requestVersions(int sizeBytes) throws IOException {
        var request = new ApiVersionsRequestData().setClientSoftwareName("test").setClientSoftwareVersion("1");
        try (RawConnection connection = cluster.openConnection()) {
            return Errors.forCode(connection
                    .<ApiVersionsResponseData>call(RequestLimits.padRequest(request, 3, sizeBytes), 3)
                    .errorCode());
        }
    }

    /** Sends the first message of a SCRAM login, with a long nonce. */
    private Errors sendSaslMessage(int sizeBytes) throws IOException {
        String prefix = "n,,n=" + SecuredCluster.SUPER_USER_NAME + ",r=";
        byte[] message = (prefix + "x".repeat(sizeBytes - prefix.length())).getBytes(StandardCharsets.UTF_8);
        try (RawConnection connection = cluster.openConnection()) {
            connection.call(new SaslHandshakeRequestData().setMechanism("SCRAM-SHA-256"), 1);
            return Errors.forCode(connection
                    .<SaslAuthenticateResponseData>call(new SaslAuthenticateRequestData().setAuthBytes(message), 2)
                    .errorCode());
        }
    }

    private Errors createLargestBindings(int startIndex, int endIndex) throws InterruptedException {
        return awaitError(getAdmin()
                .createAcls(IntStream.range(startIndex, endIndex)
                        .mapToObj(index -> createBinding("ж%0511d".formatted(index), "User:ж" + "p".repeat(506)))
                        .toList())
                .all());
    }

    private Admin getAdmin() {
        return cluster.clients().getAdmin();
    }

    private static AclBinding createBinding(String groupId, String principal) {
        return new AclBinding(
                new ResourcePattern(ResourceType.GROUP, groupId, PatternType.LITERAL),
                new AccessControlEntry(principal, "*", AclOperation.READ, AclPermissionType.ALLOW));
    }

    private static Errors awaitError(Future<?> result) throws InterruptedException {
        try {
            result.get();
            return Errors.NONE;
        } catch (ExecutionException e) {
            return Errors.forException(e.getCause());
        }
    }
}
