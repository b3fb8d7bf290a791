package io.tierlog.link;

import io.tierlog.common.RequestException;
import io.tierlog.metadata.Link;
import io.tierlog.metadata.Topic;
import io.tierlog.metadata.rpc.ChangeOrigin;
import io.tierlog.metadata.rpc.ControllerRequest;
import java.util.List;
import java.util.Optional;
import java.util.SortedMap;
import java.util.function.Supplier;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/** Makes copied topics writable. It runs on the thread of the synchronizers, so no older copy of a group offset follows its own. */
record Promotion(
        LinkHost host,
        Link link,
        ClusterClient source,
        ClusterClient local,
        TopicSynchronizer topicSynchronizer,
        GroupSynchronizer groupSynchronizer) {

    /** {@code selection} returns the topics from the current image; {@code topicName} is null if those are all of the link. */
    CutoverStep promoteTopics(Supplier<List<Topic>> selection, @Nullable String topicName, ChangeOrigin origin) {
        if (!selection.get().isEmpty() && selection.get().stream().noneMatch(Topic::followsSource)) {
            return CutoverStep.createDone(selection.get(), "");
        }
        requireRunningCopies(selection.get());
        Optional<String> failure = topicSynchronizer.synchronizeTopics().failures().entrySet().stream()
                .filter(entry -> topicName == null || entry.getKey().equals(topicName))
                .map(entry -> "Topic '%s': %s".formatted(entry.getKey(), entry.getValue()))
                .findFirst();
        if (failure.isPresent()) {
            return CutoverStep.createBlocked(failure.get());
        }
        List<Topic> topics =
                selection.get().stream().filter(Topic::followsSource).toList();
        if (topics.isEmpty()) {
            throw new RequestException(
                    Errors.POLICY_VIOLATION, "The link '%s' has no topic to promote".formatted(link.name()));
        }
        EndOffsets sourceEnds = EndOffsets.fetchOffsets(source, LinkHost.listPartitions(topics));
        Optional<CutoverStep> obstacle = findObstacle(sourceEnds);
        if (obstacle.isPresent()) {
            return obstacle.get();
        }
        List<ControllerRequest.TopicEnd> ends = topics.stream()
                .map(topic -> new ControllerRequest.TopicEnd(
                        topic.topicId(),
                        LinkHost.listPartitions(List.of(topic)).stream()
                                .map(sourceEnds::getOffset)
                                .toList()))
                .toList();
        ClusterClient.awaitResult(host.controller()
                .sendRequest(new ControllerRequest.PromoteTopics(link.name(), ends).withOrigin(origin)));
        return CutoverStep.createDone(selection.get(), "");
    }

    /** Copies the last group offsets, unless something prevents the promotion at {@code sourceEnds}. */
    private Optional<CutoverStep> findObstacle(EndOffsets sourceEnds) {
        Optional<TopicPartition> openPartition = sourceEnds.findOpenTransaction();
        sourceEnds.awaitQuietPeriod();
        Optional<CutoverStep> activity = findGrowth(sourceEnds)
                .or(() -> openPartition.map(
                        partition -> CutoverStep.createBlocked("The source has an open transaction in " + partition)));
        if (activity.isPresent()) {
            return activity;
        }
        EndOffsets localEnds =
                EndOffsets.fetchOffsets(local, sourceEnds.offsets().keySet());
        long remainingCount = sourceEnds.countRemainingOffsets(localEnds::getOffset);
        if (remainingCount > 0) {
            return Optional.of(CutoverStep.createCopying(remainingCount));
        }
        return localEnds
                .findDifference(sourceEnds.offsets())
                .map(partition -> "The source's %s ends below its copy, so it has lost records".formatted(partition))
                .or(() -> localEnds
                        .findOpenTransaction()
                        .map(partition -> "The copy of %s has an open transaction, whose marker the source has removed"
                                .formatted(partition)))
                .or(() -> groupSynchronizer.copyOffsets(sourceEnds.offsets(), true).entrySet().stream()
                        .map(entry -> "Group '%s': %s".formatted(entry.getKey(), entry.getValue()))
                        .findFirst())
                .map(CutoverStep::createBlocked)
                .or(() -> findGrowth(sourceEnds));
    }

    private static Optional<CutoverStep> findGrowth(EndOffsets sourceEnds) {
        return sourceEnds
                .findChangedPartition()
                .map(partition -> CutoverStep.createBlocked(
                        "The source still gets records in %s; stop its producers".formatted(partition)));
    }

    private static void requireRunningCopies(List<Topic> topics) {
        for (Topic topic : topics) {
            SortedMap<Integer, String> reasons = LinkHost.getLink(topic).stopReasons();
            if (!reasons.isEmpty()) {
                throw new RequestException(
                        Errors.POLICY_VIOLATION,
                        "The copy of %s-%d has stopped: %s"
                                .formatted(
                                        topic.name(),
                                        reasons.firstKey(),
                                        reasons.firstEntry().getValue()));
            }
        }
    }
}
