package io.tierlog.systemtests.scenarios;

import static io.tierlog.systemtests.harness.Conditions.waitUntil;

import io.tierlog.localstore.proxy.Fault;
import io.tierlog.localstore.proxy.FaultRule;
import io.tierlog.objectformat.ObjectKeys;
import io.tierlog.systemtests.harness.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.time.Duration;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.UUID;
import java.util.stream.Collectors;
import java.util.zip.CRC32C;

/** The objects of a cluster's topics, the requests for them, and the rules that disturb those requests. */
final class BucketView {
    /** Longer than any test. The end of the rule releases the requests that it delays. */
    private static final Duration INDEFINITE_LATENCY = Duration.ofHours(1);

    private final TestCluster cluster;
    private final ClusterView view;

    BucketView(TestCluster cluster, ClusterView view) {
        this.cluster = cluster;
        this.view = view;
    }

    /** Limits {@code rule} to the PUT requests of segments. */
    static FaultRule selectUploads(FaultRule rule) {
        return rule.withMethod("PUT").withUriPattern("\\.segment");
    }

    /** Limits {@code rule} to the GET requests of segments and manifest pages. */
    static FaultRule selectDownloads(FaultRule rule) {
        return rule.withMethod("GET").withUriPattern("\\.(segment|page)");
    }

    /** Returns a rule that delays requests until it is replaced. */
    static FaultRule createDelayRule() {
        return FaultRule.addLatency(INDEFINITE_LATENCY);
    }

    void setRules(FaultRule... rules) throws IOException {
        cluster.getStoreFaults().setRules(rules);
    }

    void clearRules() throws IOException {
        setRules();
    }

    void blockUploads() throws IOException {
        setRules(selectUploads(FaultRule.injectFault(Fault.THROTTLE)));
    }

    long getFaultCount(Fault fault) throws IOException {
        return cluster.getStoreFaults().getStatistics().getFaultCount(fault);
    }

    void waitForFaults(Fault fault, long totalCount) throws IOException, InterruptedException {
        waitUntil(
                "fault=%s has hit %d requests".formatted(fault, totalCount), () -> getFaultCount(fault) >= totalCount);
    }

    /** Returns the number of PUT requests, failed ones included, for each segment key of the topic. */
    Map<ObjectKeys.ParsedKey, Long> countUploadRequests(String topic) throws IOException {
        UUID topicId = view.getTopicId(topic);
        Map<ObjectKeys.ParsedKey, Long> counts = new HashMap<>();
        cluster.getStoreFaults().getStatistics().trafficByPath().forEach((path, traffic) -> {
            if (path.endsWith(".segment") && path.contains(topicId.toString())) {
                counts.put(ObjectKeys.parseKey(path.substring(path.indexOf("data/"))), traffic.putCount());
            }
        });
        return counts;
    }

    /** Returns the keys of the topic's segments and manifest pages. */
    List<String> listKeys(String topic) throws IOException {
        String topicId = view.getTopicId(topic).toString();
        return cluster.listObjects("data/").stream()
                .map(object -> object.key())
                .filter(key -> key.contains(topicId))
                .toList();
    }

    /** Returns the keys of the topic's segments, in the order of their start offsets. */
    List<String> listSegmentKeys(String topic) throws IOException {
        return listKeys(topic).stream()
                .filter(key -> key.endsWith(".segment"))
                .sorted(Comparator.comparingLong(BucketView::getStartOffset))
                .toList();
    }

    static long getStartOffset(String key) {
        return ObjectKeys.parseKey(key).upload().startOffset();
    }

    static int getUploaderEpoch(String key) {
        return ObjectKeys.parseKey(key).upload().uploaderEpoch();
    }

    /** Returns the checksum of each of the objects, which are in the embedded store. */
    Map<String, Long> computeChecksums(Collection<String> keys) throws IOException {
        Map<String, Long> checksums = new TreeMap<>();
        for (String key : keys) {
            CRC32C checksum = new CRC32C();
            checksum.update(Files.readAllBytes(cluster.getObjectFile(key)));
            checksums.put(key, checksum.getValue());
        }
        return checksums;
    }

    /** Returns the keys of the segment objects that start where another object of their partition starts. */
    List<String> listOverlappingKeys(String topic) throws IOException {
        return findOverlappingKeys(listSegmentKeys(topic));
    }

    /** Returns those of {@code segmentKeys} that start where another one of their partition starts. */
    static List<String> findOverlappingKeys(Collection<String> segmentKeys) {
        return segmentKeys.stream()
                .collect(Collectors.groupingBy(
                        key -> List.of(ObjectKeys.parseKey(key).partitionId(), getStartOffset(key))))
                .values()
                .stream()
                .filter(keys -> keys.size() > 1)
                .flatMap(List::stream)
                .toList();
    }

    /**
     * Waits until the bucket has no incomplete multipart upload, and one object for each segment of a flushed topic.
     * Every replica has the same segments, so an orphan starts where a referenced object does.
     */
    void waitForOrphanDeletion(String topic) throws IOException, InterruptedException {
        waitUntil("topic=" + topic + " has no orphans", () -> {
            List<String> overlappingKeys = listOverlappingKeys(topic);
            List<String> incompleteUploads = cluster.listIncompleteUploads();
            if (!overlappingKeys.isEmpty() || !incompleteUploads.isEmpty()) {
                throw new IllegalStateException(
                        "overlappingKeys=%s, incompleteUploads=%s".formatted(overlappingKeys, incompleteUploads));
            }
            return true;
        });
    }
}
