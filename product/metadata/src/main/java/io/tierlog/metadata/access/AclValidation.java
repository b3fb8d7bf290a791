package io.tierlog.metadata.access;

import io.tierlog.common.RequestException;
import io.tierlog.common.TopicNames;
import java.util.EnumSet;
import java.util.Set;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.acl.AclPermissionType;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.resource.PatternType;
import org.apache.kafka.common.resource.Resource;
import org.apache.kafka.common.resource.ResourceType;

/** Refuses a new ACL binding that no request could match, because such a Deny would protect nothing. */
public final class AclValidation {
    private AclValidation() {}

    /** Throws {@link RequestException} with the field that keeps {@code acl} from being enforced. */
    public static void validateBinding(AclEntry acl) {
        if (SubjectIndex.isUnknownSubject(acl.principal())) {
            throw new RequestException(
                    Errors.INVALID_REQUEST,
                    "principal=%s is a subject with an unknown attribute name or syntax; write it as 'openssl x509 -subject -nameopt RFC2253,oid' prints it"
                            .formatted(acl.principal()));
        }
        checkCondition(
                !listOperations(acl.resourceType()).isEmpty()
                        && acl.patternType().isSpecific()
                        && (acl.permissionType() == AclPermissionType.ALLOW
                                || acl.permissionType() == AclPermissionType.DENY),
                "An ACL binding cannot contain ANY, MATCH or UNKNOWN: " + acl);
        checkCondition(
                acl.operation() == AclOperation.ALL
                        || listOperations(acl.resourceType()).contains(acl.operation()),
                "operation=%s does not apply to resourceType=%s; expected ALL or one of %s"
                        .formatted(acl.operation(), acl.resourceType(), listOperations(acl.resourceType())));
        checkCondition(
                acl.principal().startsWith(AccessPolicy.PRINCIPAL_PREFIX)
                        && !acl.principal().equals(AccessPolicy.PRINCIPAL_PREFIX),
                "The principal '%s' does not have the form User:name".formatted(acl.principal()));
        checkCondition(
                HostPattern.isValidPattern(acl.host()),
                "host=%s is not *, an IP address or a CIDR range such as 10.0.0.0/8".formatted(acl.host()));
        checkCondition(
                acl.resourceType() != ResourceType.CLUSTER || acl.resourceName().equals(Resource.CLUSTER_NAME),
                "The name of the cluster resource is " + Resource.CLUSTER_NAME);
        checkCondition(
                acl.resourceType() != ResourceType.TOPIC || matchesSomeTopicName(acl),
                "No topic name can match resourceName='%s' with patternType=%s; * is a wildcard only as a whole literal name"
                        .formatted(acl.resourceName(), acl.patternType()));
    }

    private static boolean matchesSomeTopicName(AclEntry acl) {
        String name = acl.resourceName();
        // "." and ".." are invalid names, but valid prefixes.
        return TopicNames.isValidName(name)
                || (acl.patternType() == PatternType.LITERAL ? name.equals("*") : TopicNames.isValidName(name + "a"));
    }

    /** Returns the operations that Kafka defines. Requests for an unsupported feature are refused for every principal. */
    public static Set<AclOperation> listOperations(ResourceType type) {
        return switch (type) {
            case TOPIC ->
                EnumSet.of(
                        AclOperation.READ,
                        AclOperation.WRITE,
                        AclOperation.CREATE,
                        AclOperation.DELETE,
                        AclOperation.ALTER,
                        AclOperation.DESCRIBE,
                        AclOperation.DESCRIBE_CONFIGS,
                        AclOperation.ALTER_CONFIGS);
            case GROUP ->
                EnumSet.of(
                        AclOperation.READ,
                        AclOperation.DELETE,
                        AclOperation.DESCRIBE,
                        AclOperation.DESCRIBE_CONFIGS,
                        AclOperation.ALTER_CONFIGS);
            case CLUSTER ->
                EnumSet.of(
                        AclOperation.CREATE,
                        AclOperation.ALTER,
                        AclOperation.DESCRIBE,
                        AclOperation.CLUSTER_ACTION,
                        AclOperation.DESCRIBE_CONFIGS,
                        AclOperation.ALTER_CONFIGS,
                        AclOperation.IDEMPOTENT_WRITE);
            case TRANSACTIONAL_ID ->
                EnumSet.of(AclOperation.WRITE, AclOperation.DESCRIBE, AclOperation.TWO_PHASE_COMMIT);
            case DELEGATION_TOKEN -> EnumSet.of(AclOperation.DESCRIBE);
            case USER -> EnumSet.of(AclOperation.CREATE_TOKENS, AclOperation.DESCRIBE_TOKENS);
            case ANY, UNKNOWN -> EnumSet.noneOf(AclOperation.class);
        };
    }

    private static void checkCondition(boolean condition, String message) {
        if (!condition) {
            throw new RequestException(Errors.INVALID_REQUEST, message);
        }
    }
}
