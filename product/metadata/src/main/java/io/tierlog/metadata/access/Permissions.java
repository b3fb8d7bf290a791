package io.tierlog.metadata.access;

import io.tierlog.common.RequestException;
import io.tierlog.common.TopicNames;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.acl.AclPermissionType;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.resource.PatternType;
import org.apache.kafka.common.resource.Resource;
import org.apache.kafka.common.resource.ResourceType;
import org.jspecify.annotations.Nullable;

/**
 * What one principal may do from one host under one version of the ACLs, by Kafka's rules: an operation needs a binding
 * that allows it and none that denies it. Operations are bit sets, indexed by {@link AclOperation#code}. Thread-safe.
 */
public final class Permissions {

    private static final String WILDCARD = "*";
    private static final String WILDCARD_PRINCIPAL = "User:*";
    private static final int ALL_OPERATIONS = -1;
    private static final int IMPLYING_DESCRIBE =
            encodeOperations(AclOperation.READ, AclOperation.WRITE, AclOperation.DELETE, AclOperation.ALTER);
    private static final int MAX_CACHED_TOPICS = 1024;

    private final @Nullable NavigableSet<AclEntry> acls;
    private final WriterIndex writers;
    private final String principal;
    private final List<String> matchingPrincipals;
    private final String host;
    private final Consumer<AuditAction> denialListener;
    private final Map<String, Integer> operationsByTopic = new ConcurrentHashMap<>();

    Permissions(
            @Nullable NavigableSet<AclEntry> acls,
            WriterIndex writers,
            SubjectIndex subjects,
            String principal,
            String host,
            Consumer<AuditAction> denialListener) {
        this.denialListener = denialListener;
        this.acls = acls;
        this.writers = writers;
        this.principal = principal;
        this.matchingPrincipals = acls == null
                ? List.of()
                : Stream.concat(subjects.listSpellings(acls, principal).stream(), Stream.of(WILDCARD_PRINCIPAL))
                        .toList();
        this.host = host;
    }

    /** For super users, and for every client of a cluster without authentication. */
    public static Permissions createUnrestricted(String principal, String host) {
        return new Permissions(null, new WriterIndex(), new SubjectIndex(), principal, host, _ -> {});
    }

    public Requester getRequester() {
        return new Requester(principal, host);
    }

    public static int encodeOperations(AclOperation... operations) {
        return Arrays.stream(operations)
                .mapToInt(operation -> 1 << operation.code())
                .sum();
    }

    public int getTopicOperations(String topicName) {
        if (acls == null) {
            return ALL_OPERATIONS;
        }
        Integer cached = operationsByTopic.get(topicName);
        if (cached != null) {
            return cached;
        }
        int operations = computeOperations(ResourceType.TOPIC, topicName);
        if (operationsByTopic.size() < MAX_CACHED_TOPICS && TopicNames.isValidName(topicName)) {
            operationsByTopic.put(topicName, operations);
        }
        return operations;
    }

    public int getGroupOperations(String groupId) {
        return computeOperations(ResourceType.GROUP, groupId);
    }

    public int getClusterOperations() {
        return computeOperations(ResourceType.CLUSTER, Resource.CLUSTER_NAME);
    }

    public boolean allowsTopic(String topicName, AclOperation operation) {
        return containsOperation(getTopicOperations(topicName), operation);
    }

    public boolean allowsGroup(String groupId, AclOperation operation) {
        return containsOperation(getGroupOperations(groupId), operation);
    }

    public boolean allowsTransactionalId(String transactionalId, AclOperation operation) {
        return containsOperation(computeOperations(ResourceType.TRANSACTIONAL_ID, transactionalId), operation);
    }

    public boolean allowsCluster(AclOperation operation) {
        return containsOperation(getClusterOperations(), operation);
    }

    /** Returns whether the principal may write to some topic, which need not exist. */
    public boolean allowsWritingSomeTopic() {
        NavigableSet<AclEntry> entries = acls;
        return entries == null
                || matchingPrincipals.stream()
                        .flatMap(candidate -> writers.findBindings(entries, candidate).stream())
                        .filter(this::matchesHost)
                        .anyMatch(this::isEffectiveForWriting);
    }

    /** Returns whether no Deny covers all the topic names of {@code allow}. */
    private boolean isEffectiveForWriting(AclEntry allow) {
        boolean literal = allow.patternType() == PatternType.LITERAL;
        boolean wildcard = literal && allow.resourceName().equals(WILDCARD);
        return containsOperation(
                computeOperations(ResourceType.TOPIC, wildcard ? "" : allow.resourceName(), literal && !wildcard),
                AclOperation.WRITE);
    }

    /** Like {@link #allowsTopic}, for a topic that the client has requested: a refusal is recorded in the audit log. */
    public boolean authorizeTopic(String topicName, AclOperation operation) {
        boolean isAllowed = allowsTopic(topicName, operation);
        if (!isAllowed) {
            recordDenial(operation, ResourceType.TOPIC, topicName);
        }
        return isAllowed;
    }

    public void requireTopic(String topicName, AclOperation operation) {
        if (!allowsTopic(topicName, operation)) {
            recordDenial(operation, ResourceType.TOPIC, topicName);
            throw createRefusal(Errors.TOPIC_AUTHORIZATION_FAILED, operation, "the topic");
        }
    }

    public void requireGroup(String groupId, AclOperation operation) {
        if (!allowsGroup(groupId, operation)) {
            recordDenial(operation, ResourceType.GROUP, groupId);
            throw createRefusal(Errors.GROUP_AUTHORIZATION_FAILED, operation, "the group");
        }
    }

    public void requireTransactionalId(String transactionalId, AclOperation operation) {
        if (!allowsTransactionalId(transactionalId, operation)) {
            recordDenial(operation, ResourceType.TRANSACTIONAL_ID, transactionalId);
            throw createRefusal(Errors.TRANSACTIONAL_ID_AUTHORIZATION_FAILED, operation, "the transactional id");
        }
    }

    public void requireCluster(AclOperation operation) {
        if (!allowsCluster(operation)) {
            recordDenial(operation, ResourceType.CLUSTER, Resource.CLUSTER_NAME);
            throw createRefusal(Errors.CLUSTER_AUTHORIZATION_FAILED, operation, "the cluster");
        }
    }

    private void recordDenial(AclOperation operation, ResourceType type, String name) {
        denialListener.accept(AuditAction.createDenial(
                getRequester(), operation.name(), AuditAction.formatResource(type, name), "no permission"));
    }

    /** The message omits the resource's name, which must not be disclosed to a client that sent an id. */
    private RequestException createRefusal(Errors error, AclOperation operation, String resource) {
        return new RequestException(
                error, "principal=%s lacks the permission %s on %s".formatted(principal, operation, resource));
    }

    private static boolean containsOperation(int operations, AclOperation operation) {
        return (operations & (1 << operation.code())) != 0;
    }

    private int computeOperations(ResourceType type, String name) {
        return computeOperations(type, name, true);
    }

    /** Unless {@code isWholeName}, applies only the bindings that match every name that starts with {@code name}. */
    private int computeOperations(ResourceType type, String name, boolean isWholeName) {
        if (acls == null) {
            return ALL_OPERATIONS;
        }
        List<AclEntry> bindings = new ArrayList<>();
        if (isWholeName) {
            collectBindings(acls, type, PatternType.LITERAL, name, bindings);
        }
        collectBindings(acls, type, PatternType.LITERAL, WILDCARD, bindings);
        // Every prefix of the name that has bindings sorts at or below it, so each step skips to the next candidate.
        for (String prefix = name; !prefix.isEmpty(); ) {
            AclEntry nearest = acls.lower(AclEntry.createLowerBound(type, PatternType.PREFIXED, prefix + "\0", ""));
            if (nearest == null || nearest.resourceType() != type || nearest.patternType() != PatternType.PREFIXED) {
                break;
            }
            int commonLength =
                    Arrays.mismatch((prefix + "\1").toCharArray(), (nearest.resourceName() + "\2").toCharArray());
            if (prefix.startsWith(nearest.resourceName())) {
                collectBindings(acls, type, PatternType.PREFIXED, nearest.resourceName(), bindings);
                commonLength = nearest.resourceName().length() - 1;
            }
            prefix = prefix.substring(0, Math.clamp(commonLength, 0, prefix.length() - 1));
        }
        if (type == ResourceType.TOPIC && RestoredTopicName.matchesName(name)) {
            // A Deny may cover the topic's real name, so only an Allow for restored topics applies.
            bindings.removeIf(acl -> acl.permissionType() == AclPermissionType.ALLOW
                    && !acl.resourceName().startsWith(RestoredTopicName.PREFIX));
        }
        int allowed = combineOperations(bindings, AclPermissionType.ALLOW);
        if ((allowed & IMPLYING_DESCRIBE) != 0) {
            allowed |= 1 << AclOperation.DESCRIBE.code();
        }
        if (containsOperation(allowed, AclOperation.ALTER_CONFIGS)) {
            allowed |= 1 << AclOperation.DESCRIBE_CONFIGS.code();
        }
        return allowed & ~combineOperations(bindings, AclPermissionType.DENY);
    }

    private void collectBindings(
            NavigableSet<AclEntry> entries,
            ResourceType type,
            PatternType pattern,
            String name,
            List<AclEntry> bindings) {
        for (String candidate : matchingPrincipals) {
            AclEntry end = AclEntry.createLowerBound(type, pattern, name, candidate + "\0");
            for (AclEntry acl = entries.ceiling(AclEntry.createLowerBound(type, pattern, name, candidate));
                    acl != null && acl.compareTo(end) < 0;
                    acl = entries.higher(acl)) {
                if (matchesHost(acl)) {
                    bindings.add(acl);
                }
            }
        }
    }

    private boolean matchesHost(AclEntry acl) {
        return HostPattern.matchesHost(acl.host(), host);
    }

    private static int combineOperations(List<AclEntry> bindings, AclPermissionType permissionType) {
        int operations = 0;
        for (AclEntry acl : bindings) {
            if (acl.permissionType() == permissionType) {
                operations |= acl.operation() == AclOperation.ALL
                        ? ALL_OPERATIONS
                        : 1 << acl.operation().code();
            }
        }
        return operations;
    }
}
