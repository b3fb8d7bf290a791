package io.tierlog.metadata.access;

import java.util.List;
import java.util.Set;
import java.util.SortedMap;
import org.apache.kafka.common.resource.PatternType;
import org.apache.kafka.common.resource.ResourceType;
import org.jspecify.annotations.Nullable;
import org.pcollections.TreePMap;
import org.pcollections.TreePSet;

/** The immutable credentials, ACL bindings and client quotas. An unchanged collection keeps its object identity. */
public record AccessControl(
        TreePMap<ScramIdentity, ScramCredential> credentials,
        TreePSet<AclEntry> acls,
        TreePMap<QuotaEntity, SortedMap<String, Double>> quotas) {
    public static final AccessControl EMPTY = new AccessControl(TreePMap.empty(), TreePSet.empty(), TreePMap.empty());

    /** Sets a credential, or removes it if {@code credential} is null. */
    public AccessControl withCredential(ScramIdentity identity, @Nullable ScramCredential credential) {
        return new AccessControl(
                credential == null ? credentials.minus(identity) : credentials.plus(identity, credential),
                acls,
                quotas);
    }

    public AccessControl withAcls(List<AclEntry> addedAcls, List<AclEntry> removedAcls) {
        return new AccessControl(credentials, acls.minusAll(removedAcls).plusAll(addedAcls), quotas);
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
                values.isEmpty() ? quotas.minus(entity) : quotas.plus(entity, TreePMap.from(values)));
    }

    @Override
    public String toString() {
        return "AccessControl[credentialCount=%d, aclCount=%d, quotaEntityCount=%d]"
                .formatted(credentials.size(), acls.size(), quotas.size());
    }
}
