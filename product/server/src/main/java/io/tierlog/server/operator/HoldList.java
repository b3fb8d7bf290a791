package io.tierlog.server.operator;

import io.tierlog.metadata.MetadataImage;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;

/** The holds of a cluster, in name order. */
public record HoldList(List<Entry> holds) {
    /** One hold, with the first held offset of each partition of its topic. */
    public record Entry(String name, String topic, String position, List<Long> startOffsets) {}

    static HoldList fromImage(MetadataImage image) {
        return new HoldList(image.topics().values().stream()
                .flatMap(topic -> topic.holds().stream()
                        .map(hold -> new Entry(
                                hold.name(),
                                topic.name(),
                                hold.position(),
                                IntStream.range(0, topic.partitions().size())
                                        .mapToObj(hold::getStartOffset)
                                        .toList())))
                .sorted(Comparator.comparing(Entry::name))
                .toList());
    }
}
