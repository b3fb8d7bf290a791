package io.tierlog.metadata;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.TreeSet;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PartitionListTest {
    @ParameterizedTest
    @ValueSource(ints = {1, 63, 64, 65, 3000})
    void listsExactlyTheReplacedAndAddedPartitions(int size) {
        Random random = new Random(size);
        List<Partition> original =
                Stream.generate(PartitionListTest::createPartition).limit(size).toList();
        PartitionList previous = PartitionList.copyOf(original);
        PartitionList current = previous;
        List<Partition> expected = new ArrayList<>(original);
        TreeSet<Integer> changedIndexes = new TreeSet<>();
        for (int round = 0; round < 10; round++) {
            int index = round == 0 ? size - 1 : random.nextInt(size);
            expected.set(index, createPartition());
            current = current.withPartition(index, expected.get(index));
            changedIndexes.add(index);
            assertThat(current.listChangedIndexes(previous)).containsExactlyElementsOf(changedIndexes);
        }
        assertThat(current.listChangedIndexes(expected)).isEmpty();
        assertThat(previous.listChangedIndexes(original)).isEmpty();
        assertThat(current.listChangedIndexes(List.of()))
                .isEqualTo(IntStream.range(0, size).boxed().toList());

        expected.add(createPartition());
        assertThat(PartitionList.copyOf(expected).listChangedIndexes(current)).containsExactly(size);
    }

    private static Partition createPartition() {
        return new Partition(null, RemoteLog.EMPTY);
    }
}
