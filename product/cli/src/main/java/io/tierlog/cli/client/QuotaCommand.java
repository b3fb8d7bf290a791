package io.tierlog.cli.client;

import io.tierlog.cli.support.ClientCommand;
import io.tierlog.cli.support.TextTable;
import io.tierlog.metadata.access.AccessPolicy;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.common.quota.ClientQuotaAlteration;
import org.apache.kafka.common.quota.ClientQuotaEntity;
import org.apache.kafka.common.quota.ClientQuotaFilter;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Manages client quotas through Kafka's API. */
@Command(
        name = "quota",
        description = "Set, list and delete the byte rate limits of users and client ids.",
        subcommands = {QuotaCommand.SetQuota.class, QuotaCommand.ListQuotas.class, QuotaCommand.DeleteQuota.class})
public final class QuotaCommand {
    private static final String PRODUCER_RATE = "producer_byte_rate";
    private static final String CONSUMER_RATE = "consumer_byte_rate";
    private static final String DEFAULT_NAME = "<default>";

    private QuotaCommand() {}

    /** The quotas of one entity, in bytes per second and broker. A null name is not part of the entity. */
    record Quota(
            @Nullable String user,
            @Nullable String clientId,
            @Nullable Long producerByteRate,
            @Nullable Long consumerByteRate) {
        static Quota fromEntity(ClientQuotaEntity entity, Map<String, Double> rates) {
            return new Quota(
                    findName(entity, ClientQuotaEntity.USER),
                    findName(entity, ClientQuotaEntity.CLIENT_ID),
                    roundRate(rates.get(PRODUCER_RATE)),
                    roundRate(rates.get(CONSUMER_RATE)));
        }

        private static @Nullable String findName(ClientQuotaEntity entity, String type) {
            return entity.entries().containsKey(type)
                    ? Objects.requireNonNullElse(entity.entries().get(type), DEFAULT_NAME)
                    : null;
        }

        private static @Nullable Long roundRate(@Nullable Double rate) {
            return rate == null ? null : Math.round(rate);
        }
    }

    abstract static class EntityCommand extends ClientCommand {
        @Option(names = "--user", order = 0, paramLabel = "NAME", description = "The user.")
        @Nullable
        String user;

        @Option(names = "--default-user", order = 1, description = "Each user that has no quota of its own.")
        boolean defaultUser;

        @Option(
                names = "--client-id",
                order = 2,
                paramLabel = "NAME",
                description = "The client id; with a user, only that user's.")
        @Nullable
        String clientId;

        @Option(names = "--default-client-id", order = 3, description = "Each client id that has no quota of its own.")
        boolean defaultClientId;

        final void alterQuotas(String verb, List<ClientQuotaAlteration.Op> changes) throws Exception {
            checkUsage(user == null || !defaultUser, "Give either --user or --default-user");
            checkUsage(clientId == null || !defaultClientId, "Give either --client-id or --default-client-id");
            Map<String, @Nullable String> names = new LinkedHashMap<>();
            if (user != null || defaultUser) {
                names.put(
                        ClientQuotaEntity.USER,
                        user == null ? null : user.replaceFirst("^" + AccessPolicy.PRINCIPAL_PREFIX, ""));
            }
            if (clientId != null || defaultClientId) {
                names.put(ClientQuotaEntity.CLIENT_ID, clientId);
            }
            checkUsage(!names.isEmpty(), "Give --user, --default-user, --client-id or --default-client-id");
            try (Admin admin = createAdmin()) {
                admin.alterClientQuotas(List.of(new ClientQuotaAlteration(new ClientQuotaEntity(names), changes)))
                        .all()
                        .get();
            }
            names.replaceAll((_, name) -> Objects.requireNonNullElse(name, DEFAULT_NAME));
            printResult(Map.of("entity", names), "%s the quotas of %s".formatted(verb, names));
        }
    }

    @Command(
            name = "set",
            description = "Limit the bytes per second that each broker exchanges with a user or a client id.")
    static final class SetQuota extends EntityCommand {
        @Option(names = "--producer-byte-rate", order = 4, paramLabel = "N", description = "The limit for writes.")
        @Nullable
        Long producerByteRate;

        @Option(names = "--consumer-byte-rate", order = 5, paramLabel = "N", description = "The limit for reads.")
        @Nullable
        Long consumerByteRate;

        @Override
        protected void runCommand() throws Exception {
            List<ClientQuotaAlteration.Op> changes = new ArrayList<>();
            if (producerByteRate != null) {
                changes.add(new ClientQuotaAlteration.Op(PRODUCER_RATE, producerByteRate.doubleValue()));
            }
            if (consumerByteRate != null) {
                changes.add(new ClientQuotaAlteration.Op(CONSUMER_RATE, consumerByteRate.doubleValue()));
            }
            checkUsage(!changes.isEmpty(), "Give --producer-byte-rate or --consumer-byte-rate");
            alterQuotas("Set", changes);
        }
    }

    @Command(name = "delete", description = "Delete both limits of a user or a client id.")
    static final class DeleteQuota extends EntityCommand {
        @Override
        protected void runCommand() throws Exception {
            alterQuotas(
                    "Deleted",
                    List.of(
                            new ClientQuotaAlteration.Op(PRODUCER_RATE, null),
                            new ClientQuotaAlteration.Op(CONSUMER_RATE, null)));
        }
    }

    @Command(name = "list", description = "List the quotas.")
    static final class ListQuotas extends ClientCommand {
        @Override
        protected void runCommand() throws Exception {
            try (Admin admin = createAdmin()) {
                List<Quota> quotas =
                        admin.describeClientQuotas(ClientQuotaFilter.all()).entities().get().entrySet().stream()
                                .map(entry -> Quota.fromEntity(entry.getKey(), entry.getValue()))
                                .sorted(Comparator.comparing(Quota::toString))
                                .toList();
                TextTable table = new TextTable("USER", "CLIENT ID", "PRODUCER BYTES/S", "CONSUMER BYTES/S");
                quotas.forEach(quota -> table.addRow(
                        quota.user(), quota.clientId(), quota.producerByteRate(), quota.consumerByteRate()));
                printResult(Map.of("quotas", quotas), quotas.isEmpty() ? "No quotas" : table.toString());
            }
        }
    }
}
