package io.tierlog.metadata.access;

import io.tierlog.metadata.MetadataLimits;
import org.apache.kafka.common.acl.AccessControlEntryFilter;
import org.apache.kafka.common.acl.AclBindingFilter;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.acl.AclPermissionType;
import org.apache.kafka.common.resource.PatternType;
import org.apache.kafka.common.resource.ResourcePatternFilter;
import org.apache.kafka.common.resource.ResourceType;
import org.jspecify.annotations.Nullable;

/** A filter of DeleteAcls in a form that a broker can send to the controller. A null string matches every value. */
public record AclFilter(
        ResourceType resourceType,
        PatternType patternType,
        @Nullable String resourceName,
        @Nullable String principal,
        @Nullable String host,
        AclOperation operation,
        AclPermissionType permissionType) {
    /** Returns a filter of bounded size that matches at least the bindings that {@code filter} matches. */
    public static AclFilter fromBindingFilter(AclBindingFilter filter) {
        ResourcePatternFilter pattern = filter.patternFilter();
        AccessControlEntryFilter entry = filter.entryFilter();
        return new AclFilter(
                pattern.resourceType(),
                pattern.patternType(),
                omitOversizedName(pattern.name()),
                omitOversizedName(entry.principal()),
                omitOversizedName(entry.host()),
                entry.operation(),
                entry.permissionType());
    }

    public AclBindingFilter toBindingFilter() {
        return new AclBindingFilter(
                new ResourcePatternFilter(resourceType, resourceName, patternType),
                new AccessControlEntryFilter(principal, host, operation, permissionType));
    }

    private static @Nullable String omitOversizedName(@Nullable String name) {
        return name == null || name.length() > MetadataLimits.MAX_NAME_LENGTH ? null : name;
    }
}
