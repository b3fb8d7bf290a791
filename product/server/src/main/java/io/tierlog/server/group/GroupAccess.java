package io.tierlog.server.group;

import io.tierlog.coordinator.GroupCoordinator;
import io.tierlog.metadata.access.Permissions;
import io.tierlog.server.api.RequestContext;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.message.ListGroupsResponseData;

/** The one place through which every request reaches a named group, with the operation and the sender that it has. */
public final class GroupAccess {
    private final GroupCoordinator coordinator;

    public GroupAccess(GroupCoordinator coordinator) {
        this.coordinator = coordinator;
    }

    /** Returns the coordinator for a request that performs {@code operation} on {@code groupId}. Throws unless the sender may. */
    GroupCoordinator accessGroup(RequestContext context, String groupId, AclOperation operation) {
        context.getPermissions().requireGroup(groupId, operation);
        return coordinator;
    }

    /** Lists the groups of this broker that the sender may describe; Describe on the cluster covers all. */
    CompletableFuture<List<ListGroupsResponseData.ListedGroup>> listGroups(RequestContext context) {
        Permissions permissions = context.getPermissions();
        boolean describesAll = permissions.allowsCluster(AclOperation.DESCRIBE);
        return coordinator
                .listGroups()
                .thenApplyAsync(
                        groups -> groups.stream()
                                .filter(group ->
                                        describesAll || permissions.allowsGroup(group.groupId(), AclOperation.DESCRIBE))
                                .toList(),
                        context.loop());
    }
}
