package io.tierlog.metadata.rpc;

import io.tierlog.common.PartitionId;
import io.tierlog.metadata.access.AclEntry;
import io.tierlog.metadata.access.QuotaEntity;
import java.util.UUID;

/** What an administrative request changes. The controller refuses a delayed request if one of its resources has changed since. */
public sealed interface ChangedResource {
    record TopicId(UUID topicId) implements ChangedResource {}

    record TopicName(String name) implements ChangedResource {}

    /** A later change of the partition's topic supersedes the request too. */
    record Partition(PartitionId partitionId) implements ChangedResource {}

    record FeatureLevel() implements ChangedResource {}

    record Hold(String name) implements ChangedResource {}

    record Link(String name) implements ChangedResource {}

    record Broker(int brokerId) implements ChangedResource {}

    record User(String name) implements ChangedResource {}

    record Acl(AclEntry acl) implements ChangedResource {}

    record Quota(QuotaEntity entity) implements ChangedResource {}
}
