package io.tierlog.server.security;

import io.tierlog.common.RequestException;
import io.tierlog.metadata.access.Permissions;
import java.util.Set;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;

/** The permission that each request type needs. With authentication on, a type that has no rule here is refused. */
public final class AccessRules {

    private AccessRules() {}

    /** Returns whether a client may send {@code apiKey} before it has authenticated. */
    public static boolean isLoginRequest(short apiKeyId) {
        return apiKeyId == ApiKeys.API_VERSIONS.id
                || apiKeyId == ApiKeys.SASL_HANDSHAKE.id
                || apiKeyId == ApiKeys.SASL_AUTHENTICATE.id;
    }

    /** Throws {@link RequestException} unless an authenticated client may send the request. */
    public static void authorizeRequest(Permissions permissions, ApiKeys apiKey) {
        switch (apiKey) {
            case DESCRIBE_CLUSTER -> {
                // Every client needs the addresses of the brokers.
            }
            case PRODUCE,
                    FETCH,
                    LIST_OFFSETS,
                    OFFSET_FOR_LEADER_EPOCH,
                    METADATA,
                    DESCRIBE_TOPIC_PARTITIONS,
                    CREATE_TOPICS,
                    DELETE_TOPICS,
                    CREATE_PARTITIONS,
                    DELETE_RECORDS,
                    DESCRIBE_CONFIGS,
                    ALTER_CONFIGS,
                    INCREMENTAL_ALTER_CONFIGS,
                    FIND_COORDINATOR,
                    JOIN_GROUP,
                    SYNC_GROUP,
                    HEARTBEAT,
                    LEAVE_GROUP,
                    CONSUMER_GROUP_HEARTBEAT,
                    OFFSET_COMMIT,
                    OFFSET_FETCH,
                    OFFSET_DELETE,
                    LIST_GROUPS,
                    DESCRIBE_GROUPS,
                    CONSUMER_GROUP_DESCRIBE,
                    DELETE_GROUPS -> {
                // The handler checks each topic or group, because each has its own error in the response.
            }
            case INIT_PRODUCER_ID,
                    ADD_PARTITIONS_TO_TXN,
                    ADD_OFFSETS_TO_TXN,
                    END_TXN,
                    TXN_OFFSET_COMMIT,
                    LIST_TRANSACTIONS,
                    DESCRIBE_TRANSACTIONS,
                    DESCRIBE_PRODUCERS -> {
                // The handler checks the transactional id, the topics and the group.
            }
            case DESCRIBE_LOG_DIRS, LIST_PARTITION_REASSIGNMENTS, DESCRIBE_ACLS, DESCRIBE_USER_SCRAM_CREDENTIALS ->
                permissions.requireCluster(AclOperation.DESCRIBE);
            case ELECT_LEADERS,
                    WRITE_TXN_MARKERS,
                    ALTER_PARTITION_REASSIGNMENTS,
                    CREATE_ACLS,
                    DELETE_ACLS,
                    ALTER_USER_SCRAM_CREDENTIALS -> permissions.requireCluster(AclOperation.ALTER);
            case DESCRIBE_CLIENT_QUOTAS -> permissions.requireCluster(AclOperation.DESCRIBE_CONFIGS);
            case ALTER_CLIENT_QUOTAS -> permissions.requireCluster(AclOperation.ALTER_CONFIGS);
            default ->
                throw new RequestException(
                        Errors.CLUSTER_AUTHORIZATION_FAILED, "No authorization rule permits " + apiKey.name);
        }
    }

    /** Throws {@link RequestException} unless an authenticated client may send the operator request of class {@code type}. */
    public static void authorizeOperatorRequest(Permissions permissions, Class<?> type) {
        if (type.getSimpleName().equals("PreviewRetention")) {
            // The handler checks the topic.
            return;
        }
        if (Set.of("ReadRecentAuditEvents", "ListAuditObjects", "ReadAuditObject")
                .contains(type.getSimpleName())) {
            // The audit log shows ACLs and users, and also settings and quotas.
            permissions.requireCluster(AclOperation.DESCRIBE);
            permissions.requireCluster(AclOperation.DESCRIBE_CONFIGS);
            return;
        }
        permissions.requireCluster(
                switch (type.getSimpleName()) {
                    case "DescribeCluster",
                            "DescribeCopies",
                            "DescribeUpgrade",
                            "DescribeBroker",
                            "LocateOffset",
                            "ListHolds",
                            "DescribeLinks",
                            "DescribeRates",
                            "DescribePlacement" -> AclOperation.DESCRIBE;
                    // That includes verification, which changes nothing but downloads whole histories.
                    default -> AclOperation.ALTER;
                });
    }
}
