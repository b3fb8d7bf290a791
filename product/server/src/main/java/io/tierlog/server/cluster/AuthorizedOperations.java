package io.tierlog.server.cluster;

import io.tierlog.metadata.access.Permissions;
import org.apache.kafka.common.acl.AclOperation;

/** The bit sets of the operations that a client may perform, as descriptions report them on request. */
public final class AuthorizedOperations {
    /** The value if the request did not include the operations. */
    public static final int OMITTED = Integer.MIN_VALUE;

    private static final int GROUP_OPERATIONS =
            Permissions.encodeOperations(AclOperation.READ, AclOperation.DELETE, AclOperation.DESCRIBE);

    private static final int TOPIC_OPERATIONS = Permissions.encodeOperations(
            AclOperation.READ,
            AclOperation.WRITE,
            AclOperation.CREATE,
            AclOperation.DELETE,
            AclOperation.ALTER,
            AclOperation.DESCRIBE,
            AclOperation.DESCRIBE_CONFIGS,
            AclOperation.ALTER_CONFIGS);
    private static final int CLUSTER_OPERATIONS = Permissions.encodeOperations(
            AclOperation.CREATE,
            AclOperation.ALTER,
            AclOperation.DESCRIBE,
            AclOperation.CLUSTER_ACTION,
            AclOperation.DESCRIBE_CONFIGS,
            AclOperation.ALTER_CONFIGS,
            AclOperation.IDEMPOTENT_WRITE);

    private AuthorizedOperations() {}

    public static int describeGroup(Permissions permissions, String groupId) {
        return GROUP_OPERATIONS & permissions.getGroupOperations(groupId);
    }

    static int describeTopic(Permissions permissions, String topicName) {
        return TOPIC_OPERATIONS & permissions.getTopicOperations(topicName);
    }

    static int describeCluster(Permissions permissions) {
        return CLUSTER_OPERATIONS & permissions.getClusterOperations();
    }
}
