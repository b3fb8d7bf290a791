package io.tierlog.metadata.access;

import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.acl.AclPermissionType;
import org.apache.kafka.common.resource.ResourceType;

/** Finds the bindings that allow writing to topics, with one scan for each version of the ACLs instead of one for each producer. Thread-safe. */
final class WriterIndex {
    private Set<AclEntry> indexedAcls = Set.of();
    private Map<String, List<AclEntry>> bindingsByPrincipal = Map.of();

    /** Compares {@code principal} literally, so the wildcard finds only bindings with the wildcard. */
    @SuppressWarnings("ReferenceEquality") // Unchanged parts of an image keep their identity.
    synchronized List<AclEntry> findBindings(Set<AclEntry> acls, String principal) {
        if (acls != indexedAcls) {
            indexedAcls = acls;
            bindingsByPrincipal = acls.stream()
                    .filter(acl -> acl.resourceType() == ResourceType.TOPIC
                            && acl.permissionType() == AclPermissionType.ALLOW
                            && (acl.operation() == AclOperation.WRITE || acl.operation() == AclOperation.ALL))
                    .collect(Collectors.groupingBy(AclEntry::principal));
        }
        return bindingsByPrincipal.getOrDefault(principal, List.of());
    }
}
