package io.tierlog.server.security;

import io.tierlog.common.RequestException;
import io.tierlog.metadata.access.QuotaEntity;
import io.tierlog.metadata.rpc.ControllerRequest;
import io.tierlog.server.api.Duplicates;
import io.tierlog.server.api.RequestContext;
import io.tierlog.server.api.ResponseCollector;
import io.tierlog.server.api.ShardMetadata;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.message.AlterClientQuotasRequestData;
import org.apache.kafka.common.message.AlterClientQuotasResponseData;
import org.apache.kafka.common.message.DescribeClientQuotasRequestData;
import org.apache.kafka.common.message.DescribeClientQuotasResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.quota.ClientQuotaEntity;
import org.apache.kafka.common.requests.AlterClientQuotasRequest;
import org.apache.kafka.common.requests.DescribeClientQuotasRequest;
import org.jspecify.annotations.Nullable;

/** Answers DescribeClientQuotas and AlterClientQuotas. On the wire, a null name is the default entity. */
public final class QuotaHandlers {
    private final ShardMetadata metadata;

    public QuotaHandlers(ShardMetadata metadata) {
        this.metadata = metadata;
    }

    public CompletableFuture<DescribeClientQuotasResponseData> describeQuotas(
            RequestContext context, DescribeClientQuotasRequest request) {
        DescribeClientQuotasRequestData filter = request.data();
        Duplicates<String> duplicates =
                new Duplicates<String>(filter.components().stream().map(component -> component.entityType()));
        filter.components().forEach(component -> duplicates.requireUnique(component.entityType()));
        return metadata.refreshImage().thenApply(image -> {
            DescribeClientQuotasResponseData response =
                    new DescribeClientQuotasResponseData().setErrorMessage(null).setEntries(new ArrayList<>());
            image.accessControl().quotas().forEach((entity, quotas) -> {
                Map<String, String> names = listNames(entity);
                if ((!filter.strict() || names.size() == filter.components().size())
                        && filter.components().stream()
                                .allMatch(component -> matchesName(component, names.get(component.entityType())))) {
                    response.entries().add(describeEntity(names, quotas));
                }
            });
            return response;
        });
    }

    public CompletableFuture<AlterClientQuotasResponseData> alterQuotas(
            RequestContext context, AlterClientQuotasRequest request) {
        AlterClientQuotasResponseData response = new AlterClientQuotasResponseData();
        ResponseCollector collector = new ResponseCollector(metadata.getEventLoop());
        for (AlterClientQuotasRequestData.EntryData entry : request.data().entries()) {
            var result = new AlterClientQuotasResponseData.EntryData().setErrorMessage(null);
            entry.entity()
                    .forEach(part -> result.entity()
                            .add(new AlterClientQuotasResponseData.EntityData()
                                    .setEntityType(part.entityType())
                                    .setEntityName(part.entityName())));
            response.entries().add(result);
            collector.addOperation(
                    () -> metadata.callConfirmedController(
                            convertEntry(entry, request.data().validateOnly()).withOrigin(context.getOrigin())),
                    (code, message) -> result.setErrorCode(code).setErrorMessage(message));
        }
        return collector.completeWith(response);
    }

    private static ControllerRequest.AlterQuotas convertEntry(
            AlterClientQuotasRequestData.EntryData entry, boolean validateOnly) {
        Map<String, String> names = new HashMap<>();
        for (var part : entry.entity()) {
            if (!List.of(ClientQuotaEntity.USER, ClientQuotaEntity.CLIENT_ID).contains(part.entityType())
                    || QuotaEntity.DEFAULT_NAME.equals(part.entityName())
                    || names.put(
                                    part.entityType(),
                                    Objects.requireNonNullElse(part.entityName(), QuotaEntity.DEFAULT_NAME))
                            != null) {
                throw new RequestException(
                        Errors.INVALID_REQUEST,
                        "A quota entity is a user, a client-id or one of each, with names that are not empty");
            }
        }
        SortedMap<String, Double> changedQuotas = new TreeMap<>();
        List<String> removedQuotas = new ArrayList<>();
        for (var operation : entry.ops()) {
            if (operation.remove()) {
                removedQuotas.add(operation.key());
            } else {
                changedQuotas.put(operation.key(), operation.value());
            }
        }
        return new ControllerRequest.AlterQuotas(
                new QuotaEntity(names.get(ClientQuotaEntity.USER), names.get(ClientQuotaEntity.CLIENT_ID)),
                changedQuotas,
                removedQuotas,
                validateOnly);
    }

    private static boolean matchesName(DescribeClientQuotasRequestData.ComponentData component, @Nullable String name) {
        return name != null
                && switch (component.matchType()) {
                    case DescribeClientQuotasRequest.MATCH_TYPE_EXACT ->
                        !name.equals(QuotaEntity.DEFAULT_NAME) && name.equals(component.match());
                    case DescribeClientQuotasRequest.MATCH_TYPE_DEFAULT -> name.equals(QuotaEntity.DEFAULT_NAME);
                    case DescribeClientQuotasRequest.MATCH_TYPE_SPECIFIED -> true;
                    default ->
                        throw new RequestException(
                                Errors.INVALID_REQUEST, "Unknown matchType=" + component.matchType());
                };
    }

    private static Map<String, String> listNames(QuotaEntity entity) {
        Map<String, String> names = new LinkedHashMap<>();
        Optional.ofNullable(entity.userName()).ifPresent(name -> names.put(ClientQuotaEntity.USER, name));
        Optional.ofNullable(entity.clientId()).ifPresent(name -> names.put(ClientQuotaEntity.CLIENT_ID, name));
        return names;
    }

    private static DescribeClientQuotasResponseData.EntryData describeEntity(
            Map<String, String> names, Map<String, Double> quotas) {
        var entry = new DescribeClientQuotasResponseData.EntryData();
        names.forEach((type, name) -> entry.entity()
                .add(new DescribeClientQuotasResponseData.EntityData()
                        .setEntityType(type)
                        .setEntityName(name.equals(QuotaEntity.DEFAULT_NAME) ? null : name)));
        quotas.forEach((key, value) -> entry.values()
                .add(new DescribeClientQuotasResponseData.ValueData()
                        .setKey(key)
                        .setValue(value)));
        return entry;
    }
}
