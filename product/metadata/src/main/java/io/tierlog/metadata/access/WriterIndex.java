package io.tierlog.metadata.access;

import java.util.Set;
import java.util.stream.Collectors;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.acl.AclPermissionType;
import org.apache.kafka.common.resource.ResourceType;

/** Finds who may write to some topic, with one scan for each version of the ACLs instead of one for each producer. Thread-safe. */
final class WriterIndex {
    private record Writer(String principal, String host) {}

    private Set<AclEntry> indexedAcls = Set.of();
    private Set<Writer> writers = Set.of();

    /** Compares {@code principal} and {@code host} literally, so a wildcard finds only bindings with a wildcard. */
    @SuppressWarnings("ReferenceEquality") // Unchanged parts of an image keep their identity.
    synchronized boolean containsWriter(Set<AclEntry> acls, String principal, String host) {
        if (acls != indexedAcls) {
            indexedAcls = acls;
            writers = acls.stream()
                    .filter(acl -> acl.resourceType() == ResourceType.TOPIC
                            && acl.permissionType() == AclPermissionType.ALLOW
                            && (acl.operation() == AclOperation.WRITE || acl.operation() == AclOperation.ALL))
                    .map(acl -> new Writer(acl.principal(), acl.host()))
                    .collect(Collectors.toSet());
        }
        return writers.contains(new Writer(principal, host));
    }
}
