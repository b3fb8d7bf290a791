package io.tierlog.metadata.decision;

import io.tierlog.common.RequestException;
import io.tierlog.metadata.MetadataImage;
import io.tierlog.metadata.MetadataLimits;
import io.tierlog.metadata.MetadataRecord;
import io.tierlog.metadata.access.AccessControl;
import io.tierlog.metadata.access.AccessPolicy;
import io.tierlog.metadata.access.AclEntry;
import io.tierlog.metadata.access.AclValidation;
import io.tierlog.metadata.access.QuotaEntity;
import io.tierlog.metadata.access.ScramCredential;
import io.tierlog.metadata.access.ScramIdentity;
import io.tierlog.metadata.rpc.ControllerRequest.AlterQuotas;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.ToIntFunction;
import org.apache.kafka.clients.admin.ScramMechanism;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/** Changes of credentials, ACL bindings and client quotas. */
final class AccessDecisions {
    private static final int MIN_SCRAM_ITERATIONS = 4096;
    private static final int MAX_SCRAM_ITERATIONS = 16384;
    private static final List<String> QUOTA_NAMES = List.of("consumer_byte_rate", "producer_byte_rate");

    private final PendingEntry entry;

    AccessDecisions(PendingEntry entry) {
        this.entry = entry;
    }

    void alterCredential(ScramIdentity identity, @Nullable ScramCredential credential) {
        if (identity.mechanism() == ScramMechanism.UNKNOWN) {
            throw new RequestException(Errors.UNSUPPORTED_SASL_MECHANISM, "Unknown SCRAM mechanism");
        }
        validateText("user name", identity.userName(), Errors.UNACCEPTABLE_CREDENTIAL);
        AccessControl access = entry.getImage().accessControl();
        if (credential != null) {
            if (credential.iterationCount() < MIN_SCRAM_ITERATIONS
                    || credential.iterationCount() > MAX_SCRAM_ITERATIONS) {
                throw new RequestException(
                        Errors.UNACCEPTABLE_CREDENTIAL,
                        "iterationCount=%d must be between %d and %d"
                                .formatted(credential.iterationCount(), MIN_SCRAM_ITERATIONS, MAX_SCRAM_ITERATIONS));
            }
            validateText("salt", credential.salt(), Errors.UNACCEPTABLE_CREDENTIAL);
            validateText("stored key", credential.storedKey(), Errors.UNACCEPTABLE_CREDENTIAL);
            validateText("server key", credential.serverKey(), Errors.UNACCEPTABLE_CREDENTIAL);
            requireCapacity(
                    "credentials",
                    access.withCredential(identity, credential),
                    changed -> changed.credentials().size());
        } else if (!access.credentials().containsKey(identity)) {
            throw new RequestException(
                    Errors.RESOURCE_NOT_FOUND,
                    "User '%s' has no %s credential"
                            .formatted(identity.userName(), identity.mechanism().mechanismName()));
        }
        entry.addRecord(new MetadataRecord.ScramCredentialChanged(
                identity, credential == null ? null : credential.withUserId(selectUserId(identity.userName()))));
    }

    /** Returns the id of an existing user, or a new one. Users of 0.1.0 have the id 0. */
    private long selectUserId(String userName) {
        return AccessPolicy.MECHANISMS.stream()
                .map(mechanism ->
                        entry.getImage().accessControl().credentials().get(new ScramIdentity(userName, mechanism)))
                .filter(Objects::nonNull)
                .mapToLong(ScramCredential::userId)
                .findFirst()
                .orElseGet(() -> entry.getInputs().random().nextLong(1, Long.MAX_VALUE));
    }

    void alterAcls(List<AclEntry> addedAcls, List<AclEntry> removedAcls) {
        int aclCount = addedAcls.size() + removedAcls.size();
        if (aclCount > MetadataLimits.MAX_ACLS_PER_REQUEST) {
            throw new RequestException(
                    Errors.POLICY_VIOLATION,
                    "The request changes %d ACL bindings; the limit is %d"
                            .formatted(aclCount, MetadataLimits.MAX_ACLS_PER_REQUEST));
        }
        addedAcls.forEach(AccessDecisions::validateAcl);
        AccessControl access = entry.getImage().accessControl();
        List<AclEntry> presentAcls =
                removedAcls.stream().filter(access.acls()::contains).toList();
        requireCapacity(
                "ACL bindings",
                access.withAcls(addedAcls, presentAcls),
                changed -> changed.acls().size());
        entry.addRecord(new MetadataRecord.AclsChanged(List.copyOf(addedAcls), presentAcls));
    }

    void alterQuotas(AlterQuotas request) {
        QuotaEntity entity = request.entity();
        if (entity.userName() == null && entity.clientId() == null) {
            throw new RequestException(Errors.INVALID_REQUEST, "A quota entity needs a user or a client id");
        }
        for (String name : Arrays.asList(entity.userName(), entity.clientId())) {
            if (name != null && !name.equals(QuotaEntity.DEFAULT_NAME)) {
                validateText("quota entity name", name, Errors.INVALID_REQUEST);
            }
        }
        request.changedQuotas().forEach((name, value) -> {
            if (!QUOTA_NAMES.contains(name) || !Double.isFinite(value) || value <= 0) {
                throw new RequestException(
                        Errors.INVALID_REQUEST,
                        "Invalid quota %s=%s: expected a positive value for one of %s"
                                .formatted(name, value, QUOTA_NAMES));
            }
        });
        AccessControl access = entry.getImage().accessControl();
        NavigableMap<String, Double> quotas = new TreeMap<>();
        Optional.ofNullable(access.quotas().get(entity)).ifPresent(quotas::putAll);
        request.removedQuotas().forEach(quotas::remove);
        quotas.putAll(request.changedQuotas());
        requireCapacity(
                "quota entities",
                access.withQuotas(entity, quotas),
                changed -> changed.quotas().size());
        if (!request.validateOnly()) {
            entry.addRecord(new MetadataRecord.QuotasChanged(entity, quotas));
        }
    }

    private static void validateAcl(AclEntry acl) {
        validateText("resource name", acl.resourceName(), Errors.INVALID_REQUEST);
        validateText("principal", acl.principal(), Errors.INVALID_REQUEST);
        validateText("host", acl.host(), Errors.INVALID_REQUEST);
        AclValidation.validateBinding(acl);
    }

    /** The message omits the value, which may be a secret. */
    private static void validateText(String description, String value, Errors error) {
        if (value.isEmpty() || value.length() > MetadataLimits.MAX_NAME_LENGTH) {
            throw new RequestException(
                    error,
                    "The %s has %d characters; expected 1 to %d"
                            .formatted(description, value.length(), MetadataLimits.MAX_NAME_LENGTH));
        }
    }

    /** A change that adds no memory is allowed above the limit, which a broker with a smaller heap can have lowered. */
    private void requireCapacity(String description, AccessControl changed, ToIntFunction<AccessControl> entryCounter) {
        MetadataImage image = entry.getImage();
        long maxBytes = MetadataLimits.computeMaxAccessControlBytes(image);
        if (changed.sizeBytes() > Math.max(maxBytes, image.accessControl().sizeBytes())) {
            throw new RequestException(
                    Errors.POLICY_VIOLATION,
                    "The credentials, ACL bindings and quotas would take sizeBytes=%d on each broker; the limit is %d%s"
                            .formatted(changed.sizeBytes(), maxBytes, MetadataLimits.describeHeapLimit(image)));
        }
        int entryCount = entryCounter.applyAsInt(changed);
        if (entryCount > MetadataLimits.MAX_ACCESS_CONTROL_ENTRIES) {
            throw new RequestException(
                    Errors.POLICY_VIOLATION,
                    "The cluster would have %d %s; the limit is %d"
                            .formatted(entryCount, description, MetadataLimits.MAX_ACCESS_CONTROL_ENTRIES));
        }
    }
}
