package io.tierlog.server.security;

import io.tierlog.common.RequestException;
import io.tierlog.metadata.MetadataImage;
import io.tierlog.metadata.MetadataLimits;
import io.tierlog.metadata.access.AccessPolicy;
import io.tierlog.metadata.access.AclEntry;
import io.tierlog.metadata.access.AclFilter;
import io.tierlog.metadata.rpc.ChangeOrigin;
import io.tierlog.metadata.rpc.ControllerRequest;
import io.tierlog.server.api.DurableChanges;
import io.tierlog.server.api.RequestContext;
import io.tierlog.server.api.ResponseCollector;
import io.tierlog.server.api.ShardMetadata;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.kafka.common.acl.AclBindingFilter;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.acl.AclPermissionType;
import org.apache.kafka.common.message.CreateAclsRequestData;
import org.apache.kafka.common.message.CreateAclsResponseData;
import org.apache.kafka.common.message.DeleteAclsResponseData;
import org.apache.kafka.common.message.DescribeAclsResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.ApiError;
import org.apache.kafka.common.requests.CreateAclsRequest;
import org.apache.kafka.common.requests.DeleteAclsRequest;
import org.apache.kafka.common.requests.DeleteAclsResponse;
import org.apache.kafka.common.requests.DescribeAclsRequest;
import org.apache.kafka.common.requests.DescribeAclsResponse;
import org.apache.kafka.common.resource.PatternType;
import org.apache.kafka.common.resource.ResourcePatternFilter;
import org.apache.kafka.common.resource.ResourceType;
import org.jspecify.annotations.Nullable;

/** Answers DescribeAcls, CreateAcls and DeleteAcls. Filters can scan all bindings, so they do not run on a shard. */
public final class AclHandlers {
    /** For all filters of one DeleteAcls request: ten scans of the largest number of bindings. */
    private static final int MAX_EXAMINED_BINDING_COUNT = 10 * MetadataLimits.MAX_ACCESS_CONTROL_ENTRIES;

    private final ShardMetadata metadata;
    private final @Nullable AccessPolicy policy;

    public AclHandlers(ShardMetadata metadata, @Nullable AccessPolicy policy) {
        this.metadata = metadata;
        this.policy = policy;
    }

    public CompletableFuture<DescribeAclsResponseData> describeAcls(
            RequestContext context, DescribeAclsRequest request) {
        requireAuthentication();
        return metadata.refreshImage()
                .thenApply(image -> findBindings(image, request.filter()))
                .thenApply(acls -> new DescribeAclsResponseData()
                        .setErrorMessage(null)
                        .setResources(DescribeAclsResponse.aclsResources(
                                acls.stream().map(AclEntry::toBinding).toList())));
    }

    public CompletableFuture<CreateAclsResponseData> createAcls(RequestContext context, CreateAclsRequest request) {
        requireAuthentication();
        CreateAclsResponseData response = new CreateAclsResponseData();
        ResponseCollector collector = new ResponseCollector(metadata.getEventLoop());
        for (CreateAclsRequestData.AclCreation creation : request.aclCreations()) {
            var result = new CreateAclsResponseData.AclCreationResult().setErrorMessage(null);
            response.results().add(result);
            collector.addOperation(
                    () -> metadata.callConfirmedController(
                                    new ControllerRequest.AlterAcls(List.of(convertToEntry(creation)), List.of())
                                            .withOrigin(context.getOrigin()))
                            .thenCompose(done -> creation.permissionType() == AclPermissionType.DENY.code()
                                    ? DurableChanges.awaitSnapshot(metadata)
                                    : CompletableFuture.completedFuture(done)),
                    (code, message) -> result.setErrorCode(code).setErrorMessage(message));
        }
        return collector.completeWith(response);
    }

    public CompletableFuture<DeleteAclsResponseData> deleteAcls(RequestContext context, DeleteAclsRequest request) {
        requireAuthentication();
        return metadata.confirmImage().thenCompose(image -> {
            DeleteAclsResponseData response = new DeleteAclsResponseData();
            ResponseCollector collector = new ResponseCollector(metadata.getEventLoop());
            AtomicInteger remainingCount = new AtomicInteger(MAX_EXAMINED_BINDING_COUNT);
            AtomicInteger matchCount = new AtomicInteger();
            for (AclBindingFilter filter : request.filters()) {
                var result = new DeleteAclsResponseData.DeleteAclsFilterResult().setErrorMessage(null);
                response.filterResults().add(result);
                collector.addOperation(
                        () -> {
                            if (remainingCount.get() < 0
                                    || matchCount.get() > MetadataLimits.MAX_ACCESS_CONTROL_ENTRIES) {
                                throw new RequestException(
                                        Errors.POLICY_VIOLATION,
                                        "The earlier filters of the request have examined or matched too many bindings; send this one again");
                            }
                            remainingCount.addAndGet(
                                    -selectCandidates(image, filter).size());
                            List<AclEntry> acls = findBindings(image, filter);
                            matchCount.addAndGet(acls.size());
                            return removeMatches(context.getOrigin(), acls, filter);
                        },
                        acls -> acls.forEach(acl -> result.matchingAcls()
                                .add(DeleteAclsResponse.matchingAcl(acl.toBinding(), ApiError.NONE))),
                        (code, message) -> result.setErrorCode(code).setErrorMessage(message));
            }
            return collector.completeWith(response);
        });
    }

    /**
     * Removes {@code acls}, and then the other matches of {@code filter} that were committed before the controller received it.
     * Such a grant may have waited in a broker since before this request. Completes with both sets.
     */
    private CompletableFuture<List<AclEntry>> removeMatches(
            ChangeOrigin origin, List<AclEntry> acls, AclBindingFilter filter) {
        AclFilter removalFilter = AclFilter.fromBindingFilter(filter);
        return removeBindings(origin, acls, removalFilter)
                .thenCompose(_ -> {
                    // A binding of acls that is in this image was created again after its removal.
                    Set<AclEntry> matches = new LinkedHashSet<>(acls);
                    List<AclEntry> addedAcls = new ArrayList<>(findBindings(metadata.getImage(), filter));
                    addedAcls.removeAll(matches);
                    matches.addAll(addedAcls);
                    return addedAcls.isEmpty()
                            ? CompletableFuture.completedFuture(acls)
                            : removeBindings(origin, addedAcls, removalFilter).thenApply(_ -> List.copyOf(matches));
                })
                // A request without a match waits too, because it may repeat a removal that is not durable yet.
                .thenCompose(matches -> DurableChanges.awaitSnapshot(metadata).thenApply(_ -> matches));
    }

    /** The controller receives {@code filter} even if {@code acls} is empty, and refuses the delayed additions that it matches. */
    private CompletableFuture<?> removeBindings(ChangeOrigin origin, List<AclEntry> acls, AclFilter filter) {
        CompletableFuture<?> removal = CompletableFuture.completedFuture(true);
        for (int start = 0; start < acls.size() || start == 0; start += MetadataLimits.MAX_ACLS_PER_REQUEST) {
            List<AclEntry> part =
                    acls.subList(start, Math.min(acls.size(), start + MetadataLimits.MAX_ACLS_PER_REQUEST));
            removal = removal.thenCompose(_ -> metadata.callController(
                    new ControllerRequest.AlterAcls(List.of(), List.copyOf(part), filter).withOrigin(origin)));
        }
        return removal;
    }

    private static List<AclEntry> findBindings(MetadataImage image, AclBindingFilter filter) {
        return selectCandidates(image, filter).stream()
                .filter(acl -> filter.matches(acl.toBinding()))
                .toList();
    }

    /** Returns the bindings of the one resource pattern that {@code filter} names, or all if it can match several. */
    private static Set<AclEntry> selectCandidates(MetadataImage image, AclBindingFilter filter) {
        ResourcePatternFilter pattern = filter.patternFilter();
        return pattern.matchesAtMostOne() && pattern.patternType().isSpecific()
                ? image.accessControl().findBindings(pattern.resourceType(), pattern.patternType(), pattern.name())
                : image.accessControl().acls();
    }

    private AccessPolicy requireAuthentication() {
        if (policy == null) {
            throw new RequestException(
                    Errors.SECURITY_DISABLED, "ACLs have no effect, because this broker has no cluster.secret.file");
        }
        return policy;
    }

    private AclEntry convertToEntry(CreateAclsRequestData.AclCreation creation) {
        if (creation.permissionType() == AclPermissionType.DENY.code()
                && requireAuthentication().isSuperUser(creation.principal())) {
            throw new RequestException(
                    Errors.INVALID_REQUEST,
                    "principal=%s is a super user, to which no Deny applies".formatted(creation.principal()));
        }
        return new AclEntry(
                ResourceType.fromCode(creation.resourceType()),
                PatternType.fromCode(creation.resourcePatternType()),
                creation.resourceName(),
                creation.principal(),
                creation.host(),
                AclOperation.fromCode(creation.operation()),
                AclPermissionType.fromCode(creation.permissionType()));
    }
}
