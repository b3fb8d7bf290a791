package io.tierlog.common.config;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ProcessBudgetTest {
    private static final long MIB = 1 << 20;

    @ParameterizedTest
    @CsvSource({"512,8,1", "614,8,1", "1024,8,2", "4096,1,1", "4096,8,8", "4096,256,8", "65536,8,8", "65536,256,129"})
    void keepsTailCachesInsideTheDirectMemory(long memoryMib, int requestedShardCount, int expectedShardCount) {
        ProcessBudget budget = divideLimits(memoryMib, 20_000, requestedShardCount);

        assertThat(budget.shardCount()).isEqualTo(expectedShardCount);
        assertThat(budget.tailCacheBytes()).as("four batches of 16 MiB").isGreaterThanOrEqualTo(64 << 20);
        assertThat(budget.direct().storageBytes())
                .isGreaterThan((long) expectedShardCount * budget.tailCacheBytes())
                .isLessThan(memoryMib * MIB * 5 / 8 * 3 / 10);
        assertThat(budget.direct().tieringBytes()).isGreaterThan(64 * MIB);
    }

    @ParameterizedTest
    @CsvSource({"4096,1024,256", "4096,4096,3276", "4096,20000,16000", "4096,1048576,49152", "1024,1048576,12288"})
    void limitsConnectionsByDescriptorsAndHeap(long memoryMib, long openFileLimit, int expectedConnectionCount) {
        ProcessBudget.Descriptors descriptors =
                divideLimits(memoryMib, openFileLimit, 2).descriptors();

        assertThat(descriptors.clientConnections()).isEqualTo(expectedConnectionCount);
        assertThat(descriptors.segmentFiles()).isGreaterThanOrEqualTo(256);
        assertThat(descriptors.reserve()).isGreaterThan(350);
    }

    @Test
    void refusesAnOpenFileLimitThatIsTooLow() {
        assertThatThrownBy(() -> divideLimits(4096, 1023, 1))
                .isInstanceOf(ConfigException.class)
                .hasMessageContainingAll("1023", "1024", "ulimit");
    }

    private static ProcessBudget divideLimits(long memoryMib, long openFileLimit, int shardCount) {
        return ProcessBudget.divideLimits(memoryMib * MIB * 5 / 8, memoryMib * MIB * 3 / 8, openFileLimit, shardCount);
    }
}
