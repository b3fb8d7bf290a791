package io.tierlog.metadata.access;

import io.tierlog.common.config.ClusterSecret;

/** Who sent a request: a principal such as {@code User:alice}, and the host from which it came. */
public record Requester(String principal, String address) {
    /** Returns the identity of a node, or of a command that acts with the node's settings and secret. */
    public static Requester createForNode(String address) {
        return new Requester(AccessPolicy.PRINCIPAL_PREFIX + ClusterSecret.NODE_USER_NAME, address);
    }
}
