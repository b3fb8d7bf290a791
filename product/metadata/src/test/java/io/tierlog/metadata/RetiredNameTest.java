package io.tierlog.metadata;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierlog.metadata.codec.MetadataCodec;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RetiredNameTest {
    @Test
    void keepsTheHighestBoundsOfANameInASnapshot() {
        MetadataImage image =
                retireNames(List.of(new RetiredName("orders", 3, 900, 1), new RetiredName("orders", 7, 500, 2)));

        MetadataImage decoded = MetadataCodec.decodeSnapshot(MetadataCodec.encodeSnapshot(image));

        assertThat(RetiredName.findPredecessors(decoded, "orders")).contains(new RetiredName("orders", 7, 900, 2));
        assertThat(RetiredName.findPredecessors(decoded, "events")).isEmpty();
    }

    @Test
    void evictsOnlyTheOldestNames() {
        int nameCount = 3 * RetiredName.MIN_KEPT_COUNT;

        MetadataImage image = retireNames(IntStream.range(0, nameCount)
                .mapToObj(index -> new RetiredName("topic-" + index, 1, 1, index))
                .toList());

        assertThat(image.retiredNames().size()).isLessThan(2 * RetiredName.MIN_KEPT_COUNT);
        assertThat(IntStream.range(nameCount - RetiredName.MIN_KEPT_COUNT, nameCount))
                .allMatch(index -> image.retiredNames().containsKey("topic-" + index));
    }

    private static MetadataImage retireNames(List<RetiredName> names) {
        return MetadataImage.EMPTY.applyEntry(
                MetadataPosition.NONE,
                names.stream()
                        .<MetadataRecord>map(MetadataRecord.NameRetired::new)
                        .toList());
    }
}
