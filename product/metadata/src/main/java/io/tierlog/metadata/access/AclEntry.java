package io.tierlog.metadata.access;

import java.util.Comparator;
import org.apache.kafka.common.acl.AccessControlEntry;
import org.apache.kafka.common.acl.AclBinding;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.acl.AclPermissionType;
import org.apache.kafka.common.resource.PatternType;
import org.apache.kafka.common.resource.ResourcePattern;
import org.apache.kafka.common.resource.ResourceType;

/** One ACL binding. The bindings of one resource pattern are adjacent in the natural order. */
public record AclEntry(
        ResourceType resourceType,
        PatternType patternType,
        String resourceName,
        String principal,
        String host,
        AclOperation operation,
        AclPermissionType permissionType)
        implements Comparable<AclEntry> {
    private static final Comparator<AclEntry> ORDER = Comparator.comparing(AclEntry::resourceType)
            .thenComparing(AclEntry::patternType)
            .thenComparing(AclEntry::resourceName)
            .thenComparing(AclEntry::principal)
            .thenComparing(AclEntry::host)
            .thenComparing(AclEntry::operation)
            .thenComparing(AclEntry::permissionType);

    /** A stored binding has a host, so it sorts after this one. */
    static AclEntry createLowerBound(ResourceType type, PatternType pattern, String name, String principal) {
        return new AclEntry(type, pattern, name, principal, "", AclOperation.UNKNOWN, AclPermissionType.UNKNOWN);
    }

    /** Returns false if a component has a value that only a filter may have, such as {@code ANY}. */
    public boolean hasSpecificValues() {
        return resourceType != ResourceType.ANY
                && patternType.isSpecific()
                && operation != AclOperation.ANY
                && permissionType != AclPermissionType.ANY;
    }

    /** Requires {@link #hasSpecificValues}, which holds for every stored binding. */
    public AclBinding toBinding() {
        return new AclBinding(
                new ResourcePattern(resourceType, resourceName, patternType),
                new AccessControlEntry(principal, host, operation, permissionType));
    }

    @Override
    public int compareTo(AclEntry other) {
        return ORDER.compare(this, other);
    }
}
