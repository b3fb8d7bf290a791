package io.tierlog.server.group;

import io.tierlog.common.KeyedEntries;
import io.tierlog.metadata.access.Permissions;
import io.tierlog.server.api.RequestContext;
import io.tierlog.server.cluster.AuthorizedOperations;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.apache.kafka.common.GroupState;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.message.ConsumerGroupDescribeResponseData;
import org.apache.kafka.common.message.DeleteGroupsResponseData;
import org.apache.kafka.common.message.DescribeGroupsResponseData;
import org.apache.kafka.common.message.ListGroupsResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.ConsumerGroupDescribeRequest;
import org.apache.kafka.common.requests.DeleteGroupsRequest;
import org.apache.kafka.common.requests.DescribeGroupsRequest;
import org.apache.kafka.common.requests.ListGroupsRequest;

/** Answers ListGroups, DescribeGroups, ConsumerGroupDescribe and DeleteGroups. */
public final class GroupAdminHandlers {
    /** Before this version of DescribeGroups, a missing group is described as dead. */
    private static final int GROUP_NOT_FOUND_VERSION = 6;

    private final GroupAccess access;

    public GroupAdminHandlers(GroupAccess access) {
        this.access = access;
    }

    public CompletableFuture<ListGroupsResponseData> listGroups(RequestContext context, ListGroupsRequest request) {
        Predicate<String> stateFilter = createFilter(request.data().statesFilter());
        Predicate<String> typeFilter = createFilter(request.data().typesFilter());
        return access.listGroups(context)
                .thenApply(groups -> new ListGroupsResponseData()
                        .setGroups(groups.stream()
                                .filter(group ->
                                        stateFilter.test(group.groupState()) && typeFilter.test(group.groupType()))
                                .toList()));
    }

    public CompletableFuture<DescribeGroupsResponseData> describeGroups(
            RequestContext context, DescribeGroupsRequest request) {
        boolean includesOperations = request.data().includeAuthorizedOperations();
        return GroupRequests.runForEach(
                        context,
                        request.data().groups().stream().distinct().toList(),
                        groupId -> access.accessGroup(context, groupId, AclOperation.DESCRIBE)
                                .describeGroup(groupId)
                                .thenApply(group -> group.setAuthorizedOperations(
                                        encodeOperations(context, groupId, includesOperations))),
                        (groupId, code, message) -> {
                            var group = new DescribeGroupsResponseData.DescribedGroup()
                                    .setGroupId(groupId)
                                    .setGroupState(GroupState.DEAD.toString());
                            if (request.version() >= GROUP_NOT_FOUND_VERSION) {
                                return group.setErrorCode(code).setErrorMessage(message);
                            }
                            return code == Errors.GROUP_ID_NOT_FOUND.code() ? group : group.setErrorCode(code);
                        })
                .thenApply(new DescribeGroupsResponseData()::setGroups);
    }

    public CompletableFuture<ConsumerGroupDescribeResponseData> describeConsumerGroups(
            RequestContext context, ConsumerGroupDescribeRequest request) {
        boolean includesOperations = request.data().includeAuthorizedOperations();
        return GroupRequests.runForEach(
                        context,
                        request.data().groupIds().stream().distinct().toList(),
                        groupId -> access.accessGroup(context, groupId, AclOperation.DESCRIBE)
                                .describeConsumerGroup(groupId)
                                .thenApplyAsync(
                                        group -> requireTopics(context.getPermissions(), group)
                                                .setAuthorizedOperations(
                                                        encodeOperations(context, groupId, includesOperations)),
                                        context.loop()),
                        (groupId, code, message) -> new ConsumerGroupDescribeResponseData.DescribedGroup()
                                .setGroupId(groupId)
                                .setErrorCode(code)
                                .setErrorMessage(message))
                .thenApply(new ConsumerGroupDescribeResponseData()::setGroups);
    }

    public CompletableFuture<DeleteGroupsResponseData> deleteGroups(
            RequestContext context, DeleteGroupsRequest request) {
        return GroupRequests.runForEach(
                        context,
                        request.data().groupsNames().stream().distinct().toList(),
                        groupId -> access.accessGroup(context, groupId, AclOperation.DELETE)
                                .deleteGroup(groupId, GroupRequests.createSender(context))
                                .thenApply(new DeleteGroupsResponseData.DeletableGroupResult()::setGroupId),
                        (groupId, code, message) -> new DeleteGroupsResponseData.DeletableGroupResult()
                                .setGroupId(groupId)
                                .setErrorCode(code)
                                .setErrorMessage(message))
                .thenApply(results -> {
                    DeleteGroupsResponseData response = new DeleteGroupsResponseData();
                    KeyedEntries.addNamedEntries(
                            response.results(),
                            results,
                            DeleteGroupsResponseData.DeletableGroupResult::groupId,
                            DeleteGroupsResponseData.DeletableGroupResult::setGroupId);
                    return response;
                });
    }

    private static Predicate<String> createFilter(List<String> acceptedValues) {
        Set<String> values = new TreeSet<>(String.CASE_INSENSITIVE_ORDER);
        acceptedValues.forEach(value -> values.add(value.strip()));
        return value -> values.isEmpty() || values.contains(value);
    }

    /** Refuses a description that would name a topic which the client may not describe. */
    private static ConsumerGroupDescribeResponseData.DescribedGroup requireTopics(
            Permissions permissions, ConsumerGroupDescribeResponseData.DescribedGroup group) {
        group.members().stream()
                .flatMap(member -> Stream.of(member.assignment(), member.targetAssignment()))
                .flatMap(assignment -> assignment.topicPartitions().stream())
                .forEach(topic -> permissions.requireTopic(topic.topicName(), AclOperation.DESCRIBE));
        return group;
    }

    private static int encodeOperations(RequestContext context, String groupId, boolean requested) {
        return requested
                ? AuthorizedOperations.describeGroup(context.getPermissions(), groupId)
                : AuthorizedOperations.OMITTED;
    }
}
