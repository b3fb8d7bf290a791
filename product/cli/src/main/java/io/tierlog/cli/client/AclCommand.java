package io.tierlog.cli.client;

import io.tierlog.cli.support.ClientCommand;
import io.tierlog.cli.support.CommandException;
import io.tierlog.cli.support.TextTable;
import io.tierlog.metadata.access.AccessPolicy;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.common.acl.AccessControlEntry;
import org.apache.kafka.common.acl.AccessControlEntryFilter;
import org.apache.kafka.common.acl.AclBinding;
import org.apache.kafka.common.acl.AclBindingFilter;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.acl.AclPermissionType;
import org.apache.kafka.common.resource.PatternType;
import org.apache.kafka.common.resource.Resource;
import org.apache.kafka.common.resource.ResourcePattern;
import org.apache.kafka.common.resource.ResourcePatternFilter;
import org.apache.kafka.common.resource.ResourceType;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Manages ACL bindings through Kafka's API. */
@Command(
        name = "acl",
        description = "Add, list and remove the permissions of users.",
        subcommands = {AclCommand.Add.class, AclCommand.ListAcls.class, AclCommand.Remove.class})
@SuppressWarnings("NullAway.Init")
public final class AclCommand {
    private static final String USER_DESCRIPTION = "The user, with or without the prefix User:. '*' is every user.";

    private AclCommand() {}

    /** One binding in the result of a command. */
    record Binding(
            String principal,
            String host,
            AclPermissionType permission,
            AclOperation operation,
            ResourceType resourceType,
            PatternType patternType,
            String resourceName) {}

    /** The options of which one names a resource. */
    static final class ResourceOptions {
        @Option(names = "--topic", order = 1, paramLabel = "NAME", description = "A topic, or '*'.")
        @Nullable
        String topic;

        @Option(names = "--group", order = 2, paramLabel = "NAME", description = "A consumer group, or '*'.")
        @Nullable
        String group;

        @Option(
                names = "--transactional-id",
                order = 3,
                paramLabel = "NAME",
                description = "A transactional id, or '*'.")
        @Nullable
        String transactionalId;

        @Option(names = "--cluster", order = 4, description = "The cluster.")
        boolean cluster;

        ResourcePattern createPattern(PatternType patternType) {
            if (topic != null) {
                return new ResourcePattern(ResourceType.TOPIC, topic, patternType);
            }
            if (group != null) {
                return new ResourcePattern(ResourceType.GROUP, group, patternType);
            }
            return transactionalId != null
                    ? new ResourcePattern(ResourceType.TRANSACTIONAL_ID, transactionalId, patternType)
                    : new ResourcePattern(ResourceType.CLUSTER, Resource.CLUSTER_NAME, patternType);
        }
    }

    abstract static class BindingCommand extends ClientCommand {
        static String formatPrincipal(String user) {
            return user.startsWith(AccessPolicy.PRINCIPAL_PREFIX) ? user : AccessPolicy.PRINCIPAL_PREFIX + user;
        }

        final void printBindings(String verb, Collection<AclBinding> acls) {
            List<Binding> bindings = acls.stream()
                    .map(acl -> new Binding(
                            acl.entry().principal(),
                            acl.entry().host(),
                            acl.entry().permissionType(),
                            acl.entry().operation(),
                            acl.pattern().resourceType(),
                            acl.pattern().patternType(),
                            acl.pattern().name()))
                    .sorted(Comparator.comparing(Binding::principal)
                            .thenComparing(Binding::resourceType)
                            .thenComparing(Binding::resourceName)
                            .thenComparing(Binding::operation))
                    .toList();
            TextTable table =
                    new TextTable("PRINCIPAL", "HOST", "PERMISSION", "OPERATION", "RESOURCE", "PATTERN", "NAME");
            bindings.forEach(binding -> table.addRow(
                    binding.principal(),
                    binding.host(),
                    binding.permission(),
                    binding.operation(),
                    binding.resourceType(),
                    binding.patternType(),
                    binding.resourceName()));
            printResult(
                    Map.of("acls", bindings),
                    "%s %d ACL bindings%s".formatted(verb, bindings.size(), bindings.isEmpty() ? "" : "\n" + table));
        }
    }

    /** Adding and removing take the same options, so that one undoes the other. */
    abstract static class ChangeCommand extends BindingCommand {
        @Option(
                names = {"--user", "--principal"},
                order = 0,
                required = true,
                paramLabel = "NAME",
                description = USER_DESCRIPTION)
        String user;

        @ArgGroup(multiplicity = "1")
        ResourceOptions resource;

        @Option(names = "--prefixed", order = 5, description = "Match every resource whose name starts with NAME.")
        boolean prefixed;

        @Option(
                names = "--operation",
                order = 6,
                required = true,
                split = ",",
                paramLabel = "NAME",
                description =
                        "read, write, create, delete, alter, describe, describe-configs, alter-configs, idempotent-write or all.")
        List<String> operations;

        @Option(
                names = "--host",
                order = 7,
                paramLabel = "ADDRESS",
                description = "The client's IP address or CIDR range. Default: any.")
        String host = "*";

        @Option(
                names = "--deny",
                order = 8,
                description = "A binding that forbids the operations. It overrides those that allow them.")
        boolean deny;

        final List<AclBinding> createBindings() {
            ResourcePattern pattern = resource.createPattern(prefixed ? PatternType.PREFIXED : PatternType.LITERAL);
            AclPermissionType permission = deny ? AclPermissionType.DENY : AclPermissionType.ALLOW;
            return operations.stream()
                    .map(this::parseOperation)
                    .distinct()
                    .map(operation -> new AclBinding(
                            pattern, new AccessControlEntry(formatPrincipal(user), host, operation, permission)))
                    .toList();
        }

        private AclOperation parseOperation(String text) {
            return Stream.of(AclOperation.values())
                    .filter(operation -> operation != AclOperation.UNKNOWN && operation != AclOperation.ANY)
                    .filter(operation -> operation
                            .name()
                            .replace("_", "")
                            .equalsIgnoreCase(text.strip().replaceAll("[-_]", "")))
                    .findFirst()
                    .orElseThrow(() -> createUsageError(
                            "--operation=%s is not an operation, such as read or write".formatted(text)));
        }
    }

    @Command(name = "add", description = "Allow or deny a user operations on a resource.")
    static final class Add extends ChangeCommand {
        @Override
        protected void runCommand() throws Exception {
            List<AclBinding> bindings = createBindings();
            try (Admin admin = createAdmin()) {
                admin.createAcls(bindings).all().get();
            }
            printBindings("Added", bindings);
        }
    }

    @Command(name = "remove", description = "Remove the bindings that 'acl add' creates with the same options.")
    static final class Remove extends ChangeCommand {
        @Override
        protected void runCommand() throws Exception {
            List<AclBindingFilter> filters =
                    createBindings().stream().map(AclBinding::toFilter).toList();
            try (Admin admin = createAdmin()) {
                Collection<AclBinding> removedBindings =
                        admin.deleteAcls(filters).all().get();
                if (removedBindings.isEmpty()) {
                    throw new CommandException("No ACL binding matches these options; see 'tierlog acl list'");
                }
                printBindings("Removed", removedBindings);
            }
        }
    }

    @Command(
            name = "list",
            description = "List the bindings, or those of one user, or those that apply to one resource.")
    static final class ListAcls extends BindingCommand {
        @Option(
                names = {"--user", "--principal"},
                order = 0,
                paramLabel = "NAME",
                description = USER_DESCRIPTION)
        @Nullable
        String user;

        @ArgGroup
        @Nullable
        ResourceOptions resource;

        @Override
        protected void runCommand() throws Exception {
            ResourcePattern pattern = resource == null ? null : resource.createPattern(PatternType.LITERAL);
            AclBindingFilter filter = new AclBindingFilter(
                    pattern == null
                            ? ResourcePatternFilter.ANY
                            : new ResourcePatternFilter(pattern.resourceType(), pattern.name(), PatternType.MATCH),
                    new AccessControlEntryFilter(
                            user == null ? null : formatPrincipal(user),
                            null,
                            AclOperation.ANY,
                            AclPermissionType.ANY));
            try (Admin admin = createAdmin()) {
                printBindings("Found", admin.describeAcls(filter).values().get());
            }
        }
    }
}
