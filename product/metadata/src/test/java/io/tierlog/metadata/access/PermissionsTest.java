package io.tierlog.metadata.access;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.NavigableSet;
import java.util.Random;
import java.util.Set;
import java.util.TreeSet;
import java.util.UUID;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.acl.AclPermissionType;
import org.apache.kafka.common.resource.PatternType;
import org.apache.kafka.common.resource.ResourceType;
import org.junit.jupiter.api.Test;

class PermissionsTest {
    private static final String PRINCIPAL = "User:a";
    private static final String HOST = "10.0.0.1";
    private static final List<AclOperation> OPERATIONS = List.of(
            AclOperation.READ,
            AclOperation.WRITE,
            AclOperation.DELETE,
            AclOperation.ALTER,
            AclOperation.DESCRIBE,
            AclOperation.ALTER_CONFIGS,
            AclOperation.DESCRIBE_CONFIGS);

    private final Random random = new Random(1);

    @Test
    void allowsATopicOfUnknownNameOnlyThroughABindingForRestoredTopics() {
        String name = "restored-" + new UUID(1, 2);

        assertThat(allowsReading(name, PatternType.LITERAL, "*")).isFalse();
        assertThat(allowsReading(name, PatternType.PREFIXED, "rest")).isFalse();
        assertThat(allowsReading(name, PatternType.PREFIXED, "restored-")).isTrue();
        assertThat(allowsReading(name, PatternType.LITERAL, name)).isTrue();
        assertThat(allowsReading("restored-orders", PatternType.LITERAL, "*")).isTrue();
    }

    private static boolean allowsReading(String topicName, PatternType pattern, String resourceName) {
        AclEntry acl = new AclEntry(
                ResourceType.TOPIC, pattern, resourceName, PRINCIPAL, "*", AclOperation.READ, AclPermissionType.ALLOW);
        return new Permissions(
                        new TreeSet<>(Set.of(acl)), new WriterIndex(), new SubjectIndex(), PRINCIPAL, HOST, _ -> {})
                .allowsTopic(topicName, AclOperation.READ);
    }

    @Test
    void agreesWithAScanOfAllBindings() {
        WriterIndex writers = new WriterIndex();
        int allowedCount = 0;
        for (int iteration = 0; iteration < 2000; iteration++) {
            NavigableSet<AclEntry> acls = Stream.generate(this::createBinding)
                    .limit(random.nextInt(60))
                    .collect(Collectors.toCollection(TreeSet::new));
            Permissions permissions = new Permissions(acls, writers, new SubjectIndex(), PRINCIPAL, HOST, _ -> {});
            String name = createName(5);
            for (AclOperation operation : OPERATIONS) {
                boolean expected = isAllowed(acls, ResourceType.TOPIC, name, operation);
                assertThat(permissions.allowsTopic(name, operation))
                        .as("%s on %s with %s", operation, name, acls)
                        .isEqualTo(expected);
                assertThat(permissions.allowsGroup(name, operation))
                        .isEqualTo(isAllowed(acls, ResourceType.GROUP, name, operation));
                allowedCount += expected ? 1 : 0;
            }
            // No binding has the letter z, so these names represent every topic.
            assertThat(permissions.allowsWritingSomeTopic())
                    .as("%s", acls)
                    .isEqualTo(acls.stream()
                            .flatMap(acl -> Stream.of(acl.resourceName(), acl.resourceName() + "z", "z"))
                            .anyMatch(topic -> isAllowed(acls, ResourceType.TOPIC, topic, AclOperation.WRITE)));
        }
        assertThat(allowedCount).isBetween(500, 10_000);
    }

    private static boolean isAllowed(Set<AclEntry> acls, ResourceType type, String name, AclOperation operation) {
        List<AclEntry> bindings = selectBindings(acls, type)
                .filter(acl -> acl.patternType() == PatternType.PREFIXED
                        ? name.startsWith(acl.resourceName())
                        : List.of("*", name).contains(acl.resourceName()))
                .toList();
        List<AclOperation> implyingOperations = switch (operation) {
            case DESCRIBE -> List.of(AclOperation.READ, AclOperation.WRITE, AclOperation.DELETE, AclOperation.ALTER);
            case DESCRIBE_CONFIGS -> List.of(AclOperation.ALTER_CONFIGS);
            default -> List.of();
        };
        List<AclOperation> matchingOperations = List.of(operation, AclOperation.ALL);
        return bindings.stream()
                        .noneMatch(acl -> acl.permissionType() == AclPermissionType.DENY
                                && matchingOperations.contains(acl.operation()))
                && bindings.stream()
                        .anyMatch(acl -> acl.permissionType() == AclPermissionType.ALLOW
                                && (matchingOperations.contains(acl.operation())
                                        || implyingOperations.contains(acl.operation())));
    }

    private static Stream<AclEntry> selectBindings(Set<AclEntry> acls, ResourceType type) {
        return acls.stream()
                .filter(acl -> acl.resourceType() == type
                        && List.of(PRINCIPAL, "User:*").contains(acl.principal())
                        && List.of(HOST, "*", "10.0.0.0/30").contains(acl.host()));
    }

    private AclEntry createBinding() {
        return new AclEntry(
                chooseElement(List.of(ResourceType.TOPIC, ResourceType.GROUP)),
                chooseElement(List.of(PatternType.LITERAL, PatternType.PREFIXED)),
                random.nextInt(20) == 0 ? "*" : createName(4),
                chooseElement(List.of(PRINCIPAL, PRINCIPAL, "User:*", "User:aa", "User:")),
                chooseElement(List.of(HOST, "*", "10.0.0.0/30", "10.0.0.10", "10.0.0.4/30")),
                random.nextInt(8) == 0 ? AclOperation.ALL : chooseElement(OPERATIONS),
                random.nextInt(4) == 0 ? AclPermissionType.DENY : AclPermissionType.ALLOW);
    }

    /** A group id can have any character, including those that the lookup appends as bounds. */
    private String createName(int maxLength) {
        return Stream.generate(() -> chooseElement(List.of("a", "a", "a", "b", "b", "\0", "\1", "\2")))
                .limit(random.nextInt(1, maxLength + 1))
                .collect(Collectors.joining());
    }

    private <T> T chooseElement(List<T> elements) {
        return elements.get(random.nextInt(elements.size()));
    }
}
