package io.tierlog.systemtests.history.recorder;

import io.tierlog.systemtests.history.event.Event;
import io.tierlog.systemtests.history.event.Event.EntityKind;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.ExecutionException;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.ScramCredentialInfo;
import org.apache.kafka.clients.admin.ScramMechanism;
import org.apache.kafka.clients.admin.UserScramCredentialDeletion;
import org.apache.kafka.clients.admin.UserScramCredentialUpsertion;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.KafkaFuture;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.acl.AccessControlEntry;
import org.apache.kafka.common.acl.AclBinding;
import org.apache.kafka.common.acl.AclBindingFilter;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.acl.AclPermissionType;
import org.apache.kafka.common.quota.ClientQuotaAlteration;
import org.apache.kafka.common.quota.ClientQuotaEntity;
import org.apache.kafka.common.quota.ClientQuotaFilter;
import org.apache.kafka.common.resource.PatternType;
import org.apache.kafka.common.resource.ResourcePattern;
import org.apache.kafka.common.resource.ResourceType;
import org.jspecify.annotations.Nullable;

/** Creates users, ACL bindings, quotas and group offsets under new names, and deletes those of every second round. */
final class AdministrationClient {
    static final String CLIENT_ID = "administration";

    private static final Duration ROUND_INTERVAL = Duration.ofSeconds(2);
    private static final ScramCredentialInfo CREDENTIAL = new ScramCredentialInfo(ScramMechanism.SCRAM_SHA_256, 4096);

    private final RecorderContext context;
    private final String namePrefix;
    private final Map<String, Object> properties;
    private final List<EntityKind> kinds;
    private final Map<TopicPartition, OffsetAndMetadata> groupOffsets;
    private final List<String> names = new ArrayList<>();

    AdministrationClient(RecorderContext context, String namePrefix) {
        this.context = context;
        this.namePrefix = namePrefix;
        properties = context.createClientProperties(CLIENT_ID);
        properties.put("default.api.timeout.ms", (int) RecorderContext.CALL_TIMEOUT.toMillis());
        // A cluster without authentication has no users and no ACL bindings.
        kinds = properties.containsKey("security.protocol")
                ? List.of(EntityKind.values())
                : List.of(EntityKind.QUOTA, EntityKind.GROUP_OFFSET);
        groupOffsets = Map.of(context.getPartitions().getFirst(), new OffsetAndMetadata(1));
    }

    /** A null {@code bytesPerSecond} deletes the quota. */
    static KafkaFuture<Void> setConsumerQuota(Admin admin, String clientId, @Nullable Double bytesPerSecond) {
        return admin.alterClientQuotas(List.of(new ClientQuotaAlteration(
                        new ClientQuotaEntity(Map.of(ClientQuotaEntity.CLIENT_ID, clientId)),
                        List.of(new ClientQuotaAlteration.Op("consumer_byte_rate", bytesPerSecond)))))
                .all();
    }

    void runRounds() throws InterruptedException {
        try (Admin admin = Admin.create(properties)) {
            while (context.isLoadRunning()) {
                String name = namePrefix + "-entity-" + names.size();
                names.add(name);
                for (EntityKind kind : kinds) {
                    recordChange(kind, name, true, context.getTimeNanos(), createEntity(admin, kind, name));
                    if (names.size() % 2 == 0) {
                        recordChange(kind, name, false, context.getTimeNanos(), deleteEntity(admin, kind, name));
                    }
                }
                Thread.sleep(ROUND_INTERVAL);
            }
        }
    }

    /** Writes the existing entities to the history. {@link #runRounds} must have returned. */
    void listEntities() throws ExecutionException, InterruptedException {
        try (Admin admin = Admin.create(properties)) {
            for (EntityKind kind : kinds) {
                fetchNames(admin, kind).forEach(name -> context.writeEvent(new Event.Entity(kind, name)));
            }
        }
    }

    private void recordChange(EntityKind kind, String name, boolean creation, long startNanos, KafkaFuture<?> result)
            throws InterruptedException {
        Event.Failure failure = null;
        try {
            result.get();
        } catch (ExecutionException exception) {
            failure = RecorderContext.describeFailure(exception);
        }
        context.writeEvent(new Event.EntityChange(kind, name, creation, startNanos, context.getTimeNanos(), failure));
    }

    private KafkaFuture<?> createEntity(Admin admin, EntityKind kind, String name) {
        return switch (kind) {
            case USER ->
                admin.alterUserScramCredentials(List.of(new UserScramCredentialUpsertion(
                                name, CREDENTIAL, UUID.randomUUID().toString())))
                        .all();
            case ACL_BINDING -> admin.createAcls(List.of(createBinding(name))).all();
            case QUOTA -> setConsumerQuota(admin, name, 1e6);
            case GROUP_OFFSET ->
                admin.alterConsumerGroupOffsets(name, groupOffsets).all();
        };
    }

    private KafkaFuture<?> deleteEntity(Admin admin, EntityKind kind, String name) {
        return switch (kind) {
            case USER ->
                admin.alterUserScramCredentials(List.of(new UserScramCredentialDeletion(name, CREDENTIAL.mechanism())))
                        .all();
            case ACL_BINDING ->
                admin.deleteAcls(List.of(createBinding(name).toFilter())).all();
            case QUOTA -> setConsumerQuota(admin, name, null);
            case GROUP_OFFSET ->
                admin.deleteConsumerGroupOffsets(name, groupOffsets.keySet()).all();
        };
    }

    private Collection<String> fetchNames(Admin admin, EntityKind kind)
            throws ExecutionException, InterruptedException {
        return switch (kind) {
            case USER -> admin.describeUserScramCredentials().users().get();
            case ACL_BINDING ->
                admin.describeAcls(AclBindingFilter.ANY).values().get().stream()
                        .map(binding -> binding.pattern().name())
                        .toList();
            case QUOTA ->
                admin.describeClientQuotas(ClientQuotaFilter.all()).entities().get().keySet().stream()
                        .map(entity -> String.valueOf(entity.entries().get(ClientQuotaEntity.CLIENT_ID)))
                        .toList();
            case GROUP_OFFSET -> fetchGroupsWithOffsets(admin);
        };
    }

    private List<String> fetchGroupsWithOffsets(Admin admin) throws ExecutionException, InterruptedException {
        List<String> groups = new ArrayList<>();
        for (String name : names) {
            if (admin.listConsumerGroupOffsets(name)
                    .partitionsToOffsetAndMetadata()
                    .get()
                    .equals(groupOffsets)) {
                groups.add(name);
            }
        }
        return groups;
    }

    private static AclBinding createBinding(String name) {
        return new AclBinding(
                new ResourcePattern(ResourceType.TOPIC, name, PatternType.LITERAL),
                new AccessControlEntry("User:" + name, "*", AclOperation.READ, AclPermissionType.ALLOW));
    }
}
