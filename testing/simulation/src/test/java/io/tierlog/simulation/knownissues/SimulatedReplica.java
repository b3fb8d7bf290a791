package io.tierlog.simulation.knownissues;

import io.tierlog.simulatedio.SimulatedBucket;
import io.tierlog.simulatedio.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** Records the changes of the simulated bucket with random delays, and then turns that bucket into a replica which has only some of them. */
final class SimulatedReplica {
    private static final Duration SCAN_INTERVAL = Duration.ofMillis(50);

    /** A deletion has no {@code content}. */
    private record Change(String key, byte @Nullable [] content, int sequence, long dueNanos) {}

    private final Simulation simulation;
    private final SimulatedBucket bucket;
    private final Duration maxDelay;
    private final RandomGenerator random;
    private final Map<String, byte[]> sourceObjects = new TreeMap<>();
    private final Map<String, Integer> deliveredSequences = new HashMap<>();
    private final List<Change> pendingChanges = new ArrayList<>();
    private boolean isRecording = true;

    SimulatedReplica(Simulation simulation, Duration maxDelay, RandomGenerator random) {
        this.simulation = simulation;
        this.bucket = simulation.getObjectStore().getBucket();
        this.maxDelay = maxDelay;
        this.random = random;
        scanBucket();
    }

    /** Replaces the bucket's contents with those of the replica at {@code cutNanos}. */
    void switchToReplica(long cutNanos) {
        scanBucket();
        isRecording = false;
        sourceObjects.keySet().forEach(bucket::removeObject);
        deliverChanges(cutNanos);
    }

    /** Applies the changes that are due at {@code timeNanos}. None replaces a later change of the same key. */
    void deliverChanges(long timeNanos) {
        for (Change change : pendingChanges) {
            if (change.dueNanos() <= timeNanos
                    && deliveredSequences.merge(change.key(), change.sequence(), Math::max) == change.sequence()) {
                if (change.content() == null) {
                    bucket.removeObject(change.key());
                } else {
                    bucket.putObject(change.key(), change.content());
                }
            }
        }
        pendingChanges.removeIf(change -> change.dueNanos() <= timeNanos);
    }

    private void scanBucket() {
        if (!isRecording) {
            return;
        }
        for (String key : bucket.getKeys()) {
            byte[] content = bucket.findObject(key);
            if (!Arrays.equals(sourceObjects.put(key, content), content)) {
                addChange(key, content);
            }
        }
        for (String key : List.copyOf(sourceObjects.keySet())) {
            if (bucket.findObject(key) == null) {
                sourceObjects.remove(key);
                addChange(key, null);
            }
        }
        simulation.schedule(SCAN_INTERVAL, this::scanBucket);
    }

    private void addChange(String key, byte @Nullable [] content) {
        long dueNanos = simulation.getNowNanos() + random.nextLong(maxDelay.toNanos() + 1);
        pendingChanges.add(new Change(key, content, pendingChanges.size(), dueNanos));
    }
}
