package io.tierlog.metadata.decision;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import io.tierlog.common.PartitionId;
import io.tierlog.common.RequestException;
import io.tierlog.metadata.OpenUpload;
import io.tierlog.metadata.PageReference;
import io.tierlog.metadata.PendingDeletion;
import io.tierlog.metadata.PendingDeletion.PageEntries;
import io.tierlog.metadata.PendingDeletion.Reason;
import io.tierlog.metadata.PendingDeletion.SingleObject;
import io.tierlog.metadata.RemoteLog;
import io.tierlog.metadata.RemoteSegment;
import io.tierlog.metadata.codec.MetadataCodec;
import io.tierlog.metadata.rpc.ControllerRequest;
import io.tierlog.metadata.rpc.ControllerRequest.AbortUpload;
import io.tierlog.metadata.rpc.ControllerRequest.BeginUpload;
import io.tierlog.metadata.rpc.ControllerRequest.CommitPage;
import io.tierlog.metadata.rpc.ControllerRequest.CommitSegment;
import io.tierlog.metadata.rpc.ControllerRequest.DeleteTopic;
import io.tierlog.metadata.rpc.ControllerRequest.ResignLeadership;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.UUID;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Sends random, repeated and late upload requests, and checks the deletions against a model of the bucket. */
class DeletionPropertyTest {
    @Test
    void deletesEveryUnneededObjectAndNoOther() {
        for (int seed = 0; seed < 100; seed++) {
            assertThatCode(new Model(seed)::runSteps).as("seed %d", seed).doesNotThrowAnyException();
        }
    }

    private static final class Model {
        private final TestCluster cluster = new TestCluster(3);
        private final PartitionId partition = cluster.createPartition(1, 2, 3);
        private final Set<UUID> objectIds = new HashSet<>();
        private final Map<UUID, List<RemoteSegment>> pageEntries = new HashMap<>();
        private final List<ControllerRequest<?>> sentRequests = new ArrayList<>();
        private final Random random;

        Model(int seed) {
            random = new Random(seed);
        }

        void runSteps() {
            for (int step = 0; step < 200; step++) {
                runStep(cluster.getRemoteLog(partition));
                checkChain(cluster.getRemoteLog(partition));
            }
            assertThat(MetadataCodec.decodeSnapshot(MetadataCodec.encodeSnapshot(cluster.image)))
                    .isEqualTo(cluster.image);
            cluster.sendRequest(new DeleteTopic(partition.topicId()));
            while (!cluster.getDueDeletions().isEmpty()) {
                deleteObjects();
            }
            assertThat(objectIds).isEmpty();
            assertThat(cluster.image.deletionQueue().deletions()).isEmpty();
        }

        private void runStep(RemoteLog log) {
            int choice = random.nextInt(40);
            if (choice < 14) {
                RemoteSegment segment = cluster.beginSegment(partition, log.endOffset(), log.endOffset() + 10);
                writeObject(segment.toUpload(), new CommitSegment(partition, segment));
            } else if (choice < 20 && !log.segments().isEmpty()) {
                writePage(log);
            } else if (choice < 23) {
                cluster.advanceLogStart(
                        partition, Math.min(log.logStartOffset() + random.nextInt(40), log.endOffset() + 15), -1);
            } else if (choice == 23) {
                cluster.sendRequest(new ResignLeadership(
                        partition, cluster.getState(partition).leaderEpoch()));
            } else if (choice < 28) {
                deleteObjects();
            } else if (!sentRequests.isEmpty()) {
                repeatRequest(
                        sentRequests.get(sentRequests.size() - 1 - random.nextInt(Math.min(12, sentRequests.size()))));
            }
        }

        private void writePage(RemoteLog log) {
            UUID replacedId = log.pages().isEmpty() || random.nextInt(3) == 0
                    ? null
                    : log.pages().getLast().pageId();
            List<RemoteSegment> entries = new ArrayList<>(replacedId == null ? List.of() : pageEntries.get(replacedId));
            entries.addAll(
                    log.segments().subList(0, 1 + random.nextInt(log.segments().size())));
            PageReference page = cluster.beginPage(partition, entries);
            pageEntries.put(page.pageId(), entries);
            writeObject(page.toUpload(), new CommitPage(partition, page, replacedId));
        }

        private void writeObject(OpenUpload upload, ControllerRequest<?> commit) {
            objectIds.add(upload.objectId());
            sentRequests.addAll(
                    List.of(new BeginUpload(partition, upload), new AbortUpload(partition, upload.objectId()), commit));
            if (random.nextInt(4) > 0) {
                cluster.sendRequest(commit);
            }
        }

        private void repeatRequest(ControllerRequest<?> request) {
            RemoteLog before = cluster.getRemoteLog(partition);
            try {
                cluster.sendRequest(request);
            } catch (RequestException refusal) {
                assertThat(cluster.getRemoteLog(partition))
                        .as("after %s", refusal)
                        .isSameAs(before);
            }
        }

        /** Runs the due deletions in random order. Some confirmations are lost, so those deletions run again. */
        private void deleteObjects() {
            List<PendingDeletion> deletions = new ArrayList<>(cluster.getDueDeletions());
            Collections.shuffle(deletions, random);
            for (PendingDeletion deletion : deletions) {
                switch (deletion.target()) {
                    case SingleObject(OpenUpload object) -> objectIds.remove(object.objectId());
                    case PageEntries entries ->
                        readPage(entries.page()).stream()
                                .filter(entries::includesSegment)
                                .map(RemoteSegment::segmentId)
                                .forEach(objectIds::remove);
                }
            }
            // By the second pass, no request for the upload is in flight.
            deletions.stream()
                    .filter(deletion -> deletion.reason() == Reason.ABORTED_SECOND_PASS)
                    .forEach(_ -> sentRequests.clear());
            cluster.confirmDeletions(
                    deletions.stream().filter(_ -> random.nextBoolean()).toList());
        }

        private List<RemoteSegment> readPage(PageReference page) {
            assertThat(objectIds).contains(page.pageId());
            return pageEntries.get(page.pageId());
        }

        private void checkChain(RemoteLog log) {
            List<RemoteSegment> chain = Stream.concat(
                            log.pages().stream().flatMap(page -> readPage(page).stream()), log.segments().stream())
                    .filter(segment -> segment.endOffset() > log.logStartOffset())
                    .toList();
            long expectedEndOffset = log.endOffset();
            for (RemoteSegment segment : chain.reversed()) {
                assertThat(segment.endOffset()).isEqualTo(expectedEndOffset);
                assertThat(objectIds).contains(segment.segmentId());
                expectedEndOffset = segment.startOffset();
            }
            assertThat(expectedEndOffset).isLessThanOrEqualTo(log.logStartOffset());
        }
    }
}
