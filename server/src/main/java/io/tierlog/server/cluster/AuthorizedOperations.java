package io.tierlog.server.cluster;

import java.util.Arrays;
import org.apache.kafka.common.acl.AclOperation;

/** The bit sets of the operations that a client may perform, as descriptions report them on request. */
public final class AuthorizedOperations {
    /** The value for a client that did not ask. */
    public static final int OMITTED = Integer.MIN_VALUE;

    public static final int GROUP_OPERATIONS =
            encodeOperations(AclOperation.READ, AclOperation.DELETE, AclOperation.DESCRIBE);

    static final int TOPIC_OPERATIONS = encodeOperations(
            AclOperation.READ,
            AclOperation.WRITE,
            AclOperation.CREATE,
            AclOperation.DELETE,
            AclOperation.ALTER,
            AclOperation.DESCRIBE,
            AclOperation.DESCRIBE_CONFIGS,
            AclOperation.ALTER_CONFIGS);
    static final int CLUSTER_OPERATIONS = encodeOperations(
            AclOperation.CREATE,
            AclOperation.ALTER,
            AclOperation.DESCRIBE,
            AclOperation.CLUSTER_ACTION,
            AclOperation.DESCRIBE_CONFIGS,
            AclOperation.ALTER_CONFIGS,
            AclOperation.IDEMPOTENT_WRITE);

    private AuthorizedOperations() {}

    private static int encodeOperations(AclOperation... operations) {
        return Arrays.stream(operations)
                .mapToInt(operation -> 1 << operation.code())
                .sum();
    }
}
