package io.tierlog.metadata.rpc;

import io.tierlog.common.PartitionId;
import io.tierlog.metadata.rpc.ControllerRequest.AbortUpload;
import io.tierlog.metadata.rpc.ControllerRequest.AdvanceCompaction;
import io.tierlog.metadata.rpc.ControllerRequest.AdvanceLogStart;
import io.tierlog.metadata.rpc.ControllerRequest.AdvanceTailStream;
import io.tierlog.metadata.rpc.ControllerRequest.AllocateProducerIds;
import io.tierlog.metadata.rpc.ControllerRequest.AlterAcls;
import io.tierlog.metadata.rpc.ControllerRequest.AlterPartition;
import io.tierlog.metadata.rpc.ControllerRequest.AlterQuotas;
import io.tierlog.metadata.rpc.ControllerRequest.AlterScramCredential;
import io.tierlog.metadata.rpc.ControllerRequest.AlterTopicSettings;
import io.tierlog.metadata.rpc.ControllerRequest.AttachSegments;
import io.tierlog.metadata.rpc.ControllerRequest.Attributed;
import io.tierlog.metadata.rpc.ControllerRequest.BeginUpload;
import io.tierlog.metadata.rpc.ControllerRequest.CommitPage;
import io.tierlog.metadata.rpc.ControllerRequest.CommitSegment;
import io.tierlog.metadata.rpc.ControllerRequest.CompleteCompaction;
import io.tierlog.metadata.rpc.ControllerRequest.ConfirmSnapshot;
import io.tierlog.metadata.rpc.ControllerRequest.CreateHold;
import io.tierlog.metadata.rpc.ControllerRequest.CreatePartitions;
import io.tierlog.metadata.rpc.ControllerRequest.CreateTopic;
import io.tierlog.metadata.rpc.ControllerRequest.DeleteHold;
import io.tierlog.metadata.rpc.ControllerRequest.DeleteTopic;
import io.tierlog.metadata.rpc.ControllerRequest.DescribeCopies;
import io.tierlog.metadata.rpc.ControllerRequest.DescribeEndOffsets;
import io.tierlog.metadata.rpc.ControllerRequest.DescribeUpgrade;
import io.tierlog.metadata.rpc.ControllerRequest.DiscardObject;
import io.tierlog.metadata.rpc.ControllerRequest.DiscardTail;
import io.tierlog.metadata.rpc.ControllerRequest.ElectPreferredLeader;
import io.tierlog.metadata.rpc.ControllerRequest.EnableDeletion;
import io.tierlog.metadata.rpc.ControllerRequest.ExpireSegments;
import io.tierlog.metadata.rpc.ControllerRequest.FinalizeUpgrade;
import io.tierlog.metadata.rpc.ControllerRequest.PurgeTopic;
import io.tierlog.metadata.rpc.ControllerRequest.ReadBarrier;
import io.tierlog.metadata.rpc.ControllerRequest.ReassignPartition;
import io.tierlog.metadata.rpc.ControllerRequest.RecordActions;
import io.tierlog.metadata.rpc.ControllerRequest.RecordCommittedLogs;
import io.tierlog.metadata.rpc.ControllerRequest.RecoverPartition;
import io.tierlog.metadata.rpc.ControllerRequest.RegisterTailStream;
import io.tierlog.metadata.rpc.ControllerRequest.ReleaseReadAhead;
import io.tierlog.metadata.rpc.ControllerRequest.ReplaceSegments;
import io.tierlog.metadata.rpc.ControllerRequest.ReportFailedPut;
import io.tierlog.metadata.rpc.ControllerRequest.ReportLog;
import io.tierlog.metadata.rpc.ControllerRequest.ReportObjectCheck;
import io.tierlog.metadata.rpc.ControllerRequest.ReportProgress;
import io.tierlog.metadata.rpc.ControllerRequest.ReserveOffsets;
import io.tierlog.metadata.rpc.ControllerRequest.ResignLeadership;
import io.tierlog.metadata.rpc.ControllerRequest.SetBrokerDrained;
import io.tierlog.metadata.rpc.ControllerRequest.ShortenRecovery;
import io.tierlog.metadata.rpc.ControllerRequest.SkipUploads;
import io.tierlog.metadata.rpc.ControllerRequest.SupersedeRecords;
import io.tierlog.metadata.rpc.ControllerRequest.UndeleteTopic;
import io.tierlog.metadata.rpc.ControllerRequest.UnregisterBroker;
import io.tierlog.metadata.rpc.ControllerRequest.WithdrawReplica;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * How the controller schedules and answers a {@link ControllerRequest}. {@link #fromRequest} declares this for every request, and has
 * no default, so a new request does not compile without its declaration.
 *
 * @param resources what the request changes; used only if a client has caused it
 * @param surveyedPartition the partition whose copies are searched, on the brokers and in the bucket, before the decision
 * @param awaitsSnapshot whether the decision waits until the snapshots in the bucket have every change that a restore needs
 * @param queuesDeletions whether the request is refused while object deletion is off and its queue is full
 * @param refreshesReleases whether the releases of the controllers and the readers are queried before the decision
 */
public record RequestTraits(
        ProposalPriority priority,
        ReplyBarrier barrier,
        List<ChangedResource> resources,
        @Nullable PartitionId surveyedPartition,
        boolean awaitsSnapshot,
        boolean queuesDeletions,
        boolean refreshesReleases) {

    /** What the reply waits for, after the commit of the request's entry. */
    public enum ReplyBarrier {
        NONE,
        /** Every broker that is not fenced has applied the change. */
        APPLIED,
        /** Like {@link #APPLIED}, and no fenced broker serves clients any more. */
        REVOKED,
        /** If another topic has had the name, its deletion is in force as with {@link #REVOKED}. */
        EARLIER_DELETIONS;

        /** Returns whether the reply can wait for {@link ControllerRequest#ISOLATION_TIMEOUT}. */
        public boolean mayAwaitFencedBrokers() {
            return this == REVOKED || this == EARLIER_DELETIONS;
        }
    }

    private static final RequestTraits FAILOVER = new RequestTraits(ProposalPriority.FAILOVER);
    private static final RequestTraits ADMINISTRATION = new RequestTraits(ProposalPriority.ADMINISTRATION);
    private static final RequestTraits TIERING = new RequestTraits(ProposalPriority.TIERING);

    private RequestTraits(ProposalPriority priority) {
        this(priority, ReplyBarrier.NONE, List.of(), null, false, false, false);
    }

    public static RequestTraits fromRequest(ControllerRequest<?> request) {
        return switch (request) {
            // DeleteRecords. Without a requester, the request trims an internal topic, and no client awaits the reply.
            case Attributed<?>(var _, AdvanceLogStart advance, var _) ->
                fromRequest(advance)
                        .withPriority(ProposalPriority.ADMINISTRATION)
                        .withBarrier(ReplyBarrier.APPLIED);
            case Attributed<?> attributed ->
                fromRequest(attributed.request()).withPriority(ProposalPriority.ADMINISTRATION);

            case AlterPartition _, ResignLeadership _, ReleaseReadAhead _, RecordCommittedLogs _, ReportLog _ ->
                FAILOVER;

            case ControllerRequest.ChangeIsrMember _ -> FAILOVER;
            case BeginUpload _, AbortUpload _, ReportFailedPut _, CommitSegment _, CommitPage _ -> TIERING;
            case ExpireSegments _ -> TIERING.withQueuedDeletions();
            case AdvanceLogStart advance ->
                TIERING.withQueuedDeletions().withResources(new ChangedResource.Partition(advance.partitionId()));

            case ReadBarrier _, RecordActions _, AllocateProducerIds _, EnableDeletion _ -> ADMINISTRATION;
            case WithdrawReplica _, ReportProgress _, ElectPreferredLeader _, ReserveOffsets _ -> ADMINISTRATION;
            case ReportObjectCheck _, AttachSegments _, SkipUploads _, SupersedeRecords _ -> ADMINISTRATION;
            case RegisterTailStream _, AdvanceTailStream _, ShortenRecovery _ -> ADMINISTRATION;
            case AdvanceCompaction _, CompleteCompaction _ -> ADMINISTRATION;
            case ReplaceSegments _ -> ADMINISTRATION.withQueuedDeletions();
            case DescribeEndOffsets _, ControllerRequest.DescribeRates _, ControllerRequest.DeferMoves _ ->
                ADMINISTRATION;
            case ConfirmSnapshot _ -> ADMINISTRATION.withSnapshotWait();

            case CreateTopic create ->
                declareChange(create.validateOnly(), new ChangedResource.TopicName(create.name()))
                        .withBarrier(ReplyBarrier.EARLIER_DELETIONS);
            case DeleteTopic delete ->
                declareChange(new ChangedResource.TopicId(delete.topicId()))
                        .withBarrier(ReplyBarrier.REVOKED)
                        .withQueuedDeletions();
            case UndeleteTopic undelete ->
                declareChange(
                                new ChangedResource.TopicId(undelete.topicId()),
                                new ChangedResource.TopicName(undelete.name()))
                        .withBarrier(ReplyBarrier.APPLIED);
            case PurgeTopic purge ->
                declareChange(new ChangedResource.TopicId(purge.topicId())).withBarrier(ReplyBarrier.APPLIED);
            case CreatePartitions create ->
                declareChange(create.validateOnly(), new ChangedResource.TopicId(create.topicId()));
            case AlterTopicSettings alter ->
                declareChange(alter.validateOnly(), new ChangedResource.TopicId(alter.topicId()))
                        .withBarrier(ReplyBarrier.APPLIED);
            case CreateHold create ->
                declareChange(new ChangedResource.Hold(create.hold().name()));
            case DeleteHold delete -> declareChange(new ChangedResource.Hold(delete.name()));

            case ReassignPartition reassign -> declareChange(new ChangedResource.Partition(reassign.partitionId()));
            case DescribeCopies describe -> ADMINISTRATION.withSurvey(describe.partitionId());
            case RecoverPartition recover ->
                declareChange(new ChangedResource.Partition(recover.partitionId()))
                        .withSurvey(recover.partitionId());
            case DiscardObject discard -> declareChange(new ChangedResource.Partition(discard.partitionId()));
            case DiscardTail discard ->
                declareChange(discard.validateOnly(), new ChangedResource.Partition(discard.partitionId()));

            case ControllerRequest.CreateLink create ->
                declareChange(new ChangedResource.Link(create.link().name())).withBarrier(ReplyBarrier.APPLIED);
            case ControllerRequest.DeleteLink delete ->
                declareChange(new ChangedResource.Link(delete.name())).withBarrier(ReplyBarrier.APPLIED);
            case ControllerRequest.PromoteTopics _ -> ADMINISTRATION.withBarrier(ReplyBarrier.APPLIED);
            case ControllerRequest.ReverseTopics _ -> ADMINISTRATION.withBarrier(ReplyBarrier.REVOKED);
            case ControllerRequest.ImportTopic _, ControllerRequest.StopImport _ -> ADMINISTRATION;
            case DescribeUpgrade _ -> ADMINISTRATION.withReleaseRefresh();
            case FinalizeUpgrade _ ->
                declareChange(new ChangedResource.FeatureLevel())
                        .withReleaseRefresh()
                        .withBarrier(ReplyBarrier.APPLIED);
            case SetBrokerDrained drain -> declareChange(new ChangedResource.Broker(drain.brokerId()));
            case UnregisterBroker removal -> declareChange(new ChangedResource.Broker(removal.brokerId()));

            case AlterScramCredential alter ->
                declareChange(new ChangedResource.User(alter.identity().userName()))
                        .withBarrier(ReplyBarrier.REVOKED);
            case AlterAcls alter ->
                declareChange(Stream.concat(alter.addedAcls().stream(), alter.removedAcls().stream())
                                .map(ChangedResource.Acl::new)
                                .toArray(ChangedResource[]::new))
                        .withBarrier(ReplyBarrier.REVOKED);
            case AlterQuotas alter -> declareChange(alter.validateOnly(), new ChangedResource.Quota(alter.entity()));
        };
    }

    private static RequestTraits declareChange(ChangedResource... resources) {
        return ADMINISTRATION.withResources(resources);
    }

    private static RequestTraits declareChange(boolean validateOnly, ChangedResource resource) {
        return validateOnly ? ADMINISTRATION : declareChange(resource);
    }

    private RequestTraits withPriority(ProposalPriority newPriority) {
        return new RequestTraits(
                newPriority, barrier, resources, surveyedPartition, awaitsSnapshot, queuesDeletions, refreshesReleases);
    }

    private RequestTraits withBarrier(ReplyBarrier newBarrier) {
        return new RequestTraits(
                priority, newBarrier, resources, surveyedPartition, awaitsSnapshot, queuesDeletions, refreshesReleases);
    }

    private RequestTraits withResources(ChangedResource... newResources) {
        return new RequestTraits(
                priority,
                barrier,
                List.of(newResources),
                surveyedPartition,
                awaitsSnapshot,
                queuesDeletions,
                refreshesReleases);
    }

    private RequestTraits withSurvey(PartitionId partitionId) {
        return new RequestTraits(
                priority, barrier, resources, partitionId, awaitsSnapshot, queuesDeletions, refreshesReleases);
    }

    private RequestTraits withSnapshotWait() {
        return new RequestTraits(
                priority, barrier, resources, surveyedPartition, true, queuesDeletions, refreshesReleases);
    }

    private RequestTraits withReleaseRefresh() {
        return new RequestTraits(
                priority, barrier, resources, surveyedPartition, awaitsSnapshot, queuesDeletions, true);
    }

    private RequestTraits withQueuedDeletions() {
        return new RequestTraits(
                priority, barrier, resources, surveyedPartition, awaitsSnapshot, true, refreshesReleases);
    }
}
