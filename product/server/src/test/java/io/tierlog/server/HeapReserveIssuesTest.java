package io.tierlog.server;

import static io.tierlog.simulatedio.ExpectedFailures.assertPromise;
import static org.assertj.core.api.Assertions.assertThat;

import io.tierlog.common.config.ProcessBudget;
import io.tierlog.metadata.MetadataImage;
import io.tierlog.metadata.MetadataLimits;
import io.tierlog.simulatedio.ExpectedFailure;
import org.junit.jupiter.api.Test;

/** An open bug in the division of a broker's heap. */
class HeapReserveIssuesTest {
    /** The heap of a broker with the default memory, which the limits of an image without brokers assume. */
    private static final long HEAP_BYTES = 1536L << 20;

    @Test
    @ExpectedFailure("The limits of the metadata and of the two background queues exceed the reserve of the heap")
    void fitsEveryLimitIntoTheHeap() {
        ProcessBudget.Heap heap =
                ProcessBudget.divideLimits(2560L << 20, HEAP_BYTES, 65_536, 1).heap();
        long replicaBytes = (long) MetadataLimits.computeMaxPartitionCount(MetadataImage.EMPTY) * 5_000;

        long requiredBytes = replicaBytes
                + MetadataLimits.computeMaxAccessControlBytes(MetadataImage.EMPTY)
                + MetadataLimits.computeMaxTopicSettingsBytes(MetadataImage.EMPTY)
                + 2 * HEAP_BYTES / ClientFrontend.QUEUE_HEAP_DIVISOR;

        assertPromise(() -> assertThat(requiredBytes).isLessThanOrEqualTo(heap.reserveBytes()));
    }
}
