package io.tierlog.metadata.access;

import java.util.List;
import java.util.Set;
import java.util.SortedMap;
import org.apache.kafka.common.resource.PatternType;
import org.apache.kafka.common.resource.ResourceType;
import org.jspecify.annotations.Nullable;
import org.pcollections.TreePMap;
import org.pcollections.TreePSet;

/**
 * The immutable credentials, ACL bindings and client quotas. An unchanged collection keeps its object identity.
 *
 * @param sizeBytes the estimated heap of all entries
 */
public record AccessControl(
        TreePMap<ScramIdentity, ScramCredential> credentials,
        TreePSet<AclEntry> acls,
        TreePMap<QuotaEntity, SortedMap<String, Double>> quotas,
        long sizeBytes) {
    public static final AccessControl EMPTY =
            new AccessControl(TreePMap.empty(), TreePSet.empty(), TreePMap.empty(), 0);

    /** The tree node and the records of an entry, without their strings. */
    private static final int ENTRY_BYTES = 112;

    private static final int STRING_BYTES = 48;

    /** Sets a credential, or removes it if {@code credential} is null. */
    public AccessControl withCredential(ScramIdentity identity, @Nullable ScramCredential credential) {
        return new AccessControl(
                credential == null ? credentials.minus(identity) : credentials.plus(identity, credential),
                acls,
                quotas,
                sizeBytes - estimateBytes(identity, credentials.get(identity)) + estimateBytes(identity, credential));
    }

    public AccessControl withAcls(List<AclEntry> addedAcls, List<AclEntry> removedAcls) {
        TreePSet<AclEntry> newAcls = acls;
        long newSizeBytes = sizeBytes;
        for (AclEntry acl : removedAcls) {
            int previousCount = newAcls.size();
            newAcls = newAcls.minus(acl);
            newSizeBytes += (newAcls.size() - previousCount) * estimateBytes(acl);
        }
        for (AclEntry acl : addedAcls) {
            int previousCount = newAcls.size();
            newAcls = newAcls.plus(acl);
            newSizeBytes += (newAcls.size() - previousCount) * estimateBytes(acl);
        }
        return new AccessControl(credentials, newAcls, quotas, newSizeBytes);
    }

    /** Returns the bindings of one resource pattern. */
    public Set<AclEntry> findBindings(ResourceType type, PatternType pattern, String name) {
        return acls.subSet(
                AclEntry.createLowerBound(type, pattern, name, ""),
                AclEntry.createLowerBound(type, pattern, name + "\0", ""));
    }

    /** Replaces all quotas of {@code entity}. */
    public AccessControl withQuotas(QuotaEntity entity, SortedMap<String, Double> values) {
        return new AccessControl(
                credentials,
                acls,
                values.isEmpty() ? quotas.minus(entity) : quotas.plus(entity, TreePMap.from(values)),
                sizeBytes - estimateBytes(entity, quotas.get(entity)) + estimateBytes(entity, values));
    }

    @Override
    public String toString() {
        return "AccessControl[credentialCount=%d, aclCount=%d, quotaEntityCount=%d]"
                .formatted(credentials.size(), acls.size(), quotas.size());
    }

    private static long estimateBytes(ScramIdentity identity, @Nullable ScramCredential credential) {
        return credential == null
                ? 0
                : estimateEntryBytes(
                        identity.userName(), credential.salt(), credential.storedKey(), credential.serverKey());
    }

    private static long estimateBytes(AclEntry acl) {
        return estimateEntryBytes(acl.resourceName(), acl.principal(), acl.host());
    }

    private static long estimateBytes(QuotaEntity entity, @Nullable SortedMap<String, Double> values) {
        return values == null || values.isEmpty()
                ? 0
                : estimateEntryBytes(entity.userName(), entity.clientId())
                        + values.keySet().stream()
                                .mapToLong(AccessControl::estimateEntryBytes)
                                .sum();
    }

    /** The JVM stores a Latin-1 string with one byte for each character, and any other with two. */
    private static long estimateEntryBytes(@Nullable String... values) {
        long entryBytes = ENTRY_BYTES;
        for (String value : values) {
            if (value != null) {
                entryBytes += STRING_BYTES + value.length() * (value.chars().allMatch(code -> code <= 0xFF) ? 1L : 2L);
            }
        }
        return entryBytes;
    }
}
