package io.tierlog.storage.log;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;

import io.tierlog.storage.segment.SegmentFile;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RunningFileTasksTest {
    private static final int TASK_COUNT = 300;

    @Test
    void overlapsOnlyWritesOfDifferentFilesAndCompletesInOrder() {
        int maxRunningCount = 0;
        for (int seed = 0; seed < 50; seed++) {
            maxRunningCount = Math.max(maxRunningCount, runRandomTasks(new Random(seed)));
        }
        assertThat(maxRunningCount).isGreaterThan(2);
    }

    /** Returns the most tasks that were started and not done at one time. */
    private static int runRandomTasks(Random random) {
        List<SegmentFile> files = IntStream.range(0, 5)
                .mapToObj(id -> new SegmentFile(Path.of("log"), 0, id, 0, false))
                .toList();
        List<Runnable> startedTasks = new ArrayList<>();
        RunningFileTasks tasks = new RunningFileTasks((action, onCompletion) -> startedTasks.add(() -> {
            assertThatNoException().isThrownBy(action::run);
            onCompletion.run();
        }));
        List<SegmentFile> submittedFiles = new ArrayList<>();
        BitSet doneIndexes = new BitSet();
        List<Integer> completedIndexes = new ArrayList<>();
        int maxRunningCount = 0;
        while (submittedFiles.size() < TASK_COUNT || !startedTasks.isEmpty()) {
            maxRunningCount = Math.max(maxRunningCount, startedTasks.size());
            if (submittedFiles.size() == TASK_COUNT || (!startedTasks.isEmpty() && random.nextBoolean())) {
                startedTasks.remove(random.nextInt(startedTasks.size())).run();
                continue;
            }
            int index = submittedFiles.size();
            SegmentFile file = random.nextInt(8) == 0 ? null : files.get(random.nextInt(files.size()));
            submittedFiles.add(file);
            tasks.addTask(new FileTask(
                    file,
                    () -> {
                        for (int earlier = doneIndexes.nextClearBit(0);
                                earlier < index;
                                earlier = doneIndexes.nextClearBit(earlier + 1)) {
                            assertThat(file).isNotNull();
                            assertThat(submittedFiles.get(earlier)).isNotNull().isNotSameAs(file);
                        }
                        doneIndexes.set(index);
                    },
                    () -> {
                        assertThat(doneIndexes.get(index)).isTrue();
                        completedIndexes.add(index);
                    }));
        }
        assertThat(completedIndexes)
                .isEqualTo(IntStream.range(0, TASK_COUNT).boxed().toList());
        return maxRunningCount;
    }
}
