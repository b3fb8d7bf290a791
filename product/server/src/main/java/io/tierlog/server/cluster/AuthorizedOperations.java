package io.tierlog.server.cluster;

import io.tierlog.metadata.access.AclValidation;
import io.tierlog.metadata.access.Permissions;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.resource.ResourceType;

/** The bit sets of the operations that a client may perform, as descriptions report them on request. */
public final class AuthorizedOperations {
    /** The value if the request did not include the operations. */
    public static final int OMITTED = Integer.MIN_VALUE;

    private static final int GROUP_OPERATIONS =
            Permissions.encodeOperations(AclOperation.READ, AclOperation.DELETE, AclOperation.DESCRIBE);

    private static final int TOPIC_OPERATIONS = encodeOperations(ResourceType.TOPIC);
    private static final int CLUSTER_OPERATIONS = encodeOperations(ResourceType.CLUSTER);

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

    private static int encodeOperations(ResourceType type) {
        return Permissions.encodeOperations(AclValidation.listOperations(type).toArray(AclOperation[]::new));
    }
}
