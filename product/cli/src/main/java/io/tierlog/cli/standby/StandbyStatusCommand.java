package io.tierlog.cli.standby;

import io.tierlog.cli.recovery.RestoreTarget;
import io.tierlog.cli.support.BaseCommand;
import io.tierlog.common.Units;
import io.tierlog.common.config.NodeConfig;
import io.tierlog.controller.restore.MetadataLoader;
import io.tierlog.controller.standby.LagProbe;
import io.tierlog.controller.standby.PartitionSurvey;
import io.tierlog.controller.standby.ReplicaSurvey;
import io.tierlog.objectstore.ObjectStore;
import java.io.IOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(
        name = "status",
        description = {
            "Show how far a replica of the bucket is behind, and what a takeover would lose.",
            "It only reads that replica. --config may name the file of any node that uses it, such as a reader."
        })
final class StandbyStatusCommand extends BaseCommand {
    @Mixin
    RestoreTarget target = new RestoreTarget();

    /**
     * The times are those of {@link LagProbe.Result}.
     *
     * @param lagMs from {@code completeTimeMs} to the measurement, by this machine's clock
     */
    record Result(
            UUID clusterId,
            int generation,
            @Nullable Long lagMs,
            @Nullable Long completeTimeMs,
            @Nullable Long metadataTimeMs,
            @Nullable Long heartbeatTimeMs,
            List<PartitionSurvey> partitions,
            List<UUID> unknownTopicIds,
            Map<String, String> damageByKey) {}

    @Override
    protected void runCommand() throws IOException, InterruptedException {
        NodeConfig config = target.loadNodeConfig();
        try (ObjectStore store = target.openStore(config.store())) {
            UUID clusterId = target.selectCluster(store);
            // The survey lists the whole history, and its duration must not count as lag.
            LagProbe.Result lag = new LagProbe(store)
                    .measureLag(MetadataLoader.loadArrivedImage(store, clusterId, null, new TreeMap<>()));
            long nowMs = System.currentTimeMillis();
            ReplicaSurvey survey = ReplicaSurvey.surveyReplica(store, clusterId);
            Long completeTimeMs = convertToMillis(lag.completeTime());
            Result result = new Result(
                    clusterId,
                    survey.getImage().generation(),
                    completeTimeMs == null ? null : Math.max(0, nowMs - completeTimeMs),
                    completeTimeMs,
                    convertToMillis(lag.metadataTime()),
                    convertToMillis(lag.heartbeatTime()),
                    survey.getPartitions(),
                    List.copyOf(survey.getUnknownTopicIds()),
                    survey.getDamageByKey());
            printResult(result, formatResult(result, nowMs));
        }
    }

    private static @Nullable Long convertToMillis(@Nullable Instant time) {
        return time == null ? null : time.toEpochMilli();
    }

    private static String formatResult(Result result, long nowMs) {
        List<String> lines = new ArrayList<>(List.of(LossReport.formatText(result.partitions())));
        result.unknownTopicIds()
                .forEach(topicId -> lines.add(
                        "Warning: the replica has records, but no metadata, of the topic with the id " + topicId));
        result.damageByKey().forEach((key, reason) -> lines.add("Warning: %s is damaged: %s".formatted(key, reason)));
        lines.add("\nReplica of cluster %s, generation %d".formatted(result.clusterId(), result.generation()));
        lines.add("Last heartbeat of the cluster:  " + formatTime(result.heartbeatTimeMs(), nowMs));
        lines.add("Metadata complete up to:        " + formatTime(result.metadataTimeMs(), nowMs));
        lines.add("Tail objects complete up to:    " + formatTime(result.completeTimeMs(), nowMs));
        lines.add(
                result.completeTimeMs() == null
                        ? "The lag is unknown. A takeover loses the listed offsets, and whatever follows those under KEPT BELOW."
                        : "A takeover loses at most the listed offsets, and the records that reached the cluster's bucket after %s."
                                .formatted(Instant.ofEpochMilli(result.completeTimeMs())));
        return String.join("\n", lines);
    }

    private static String formatTime(@Nullable Long timeMs, long nowMs) {
        if (timeMs == null) {
            return "unknown";
        }
        return "%s (%s)"
                .formatted(
                        Instant.ofEpochMilli(timeMs),
                        timeMs > nowMs
                                ? "ahead of this machine's clock"
                                : Units.formatDuration(nowMs - timeMs) + " ago");
    }
}
