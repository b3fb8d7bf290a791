package io.tierlog.metadata;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierlog.common.OffsetRange;
import java.util.BitSet;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DamagedRangesTest {
    @ParameterizedTest
    @ValueSource(ints = {50, 5_000})
    void coversAllDamageAndIsExactBelowItsLimit(int offsetCount) {
        SplittableRandom random = new SplittableRandom(offsetCount);
        BitSet expected = new BitSet();
        List<OffsetRange> ranges = List.of();
        for (int step = 0; step < 2_000; step++) {
            int startOffset = random.nextInt(offsetCount);
            int endOffset = startOffset + random.nextInt(1, 6);
            boolean isDamaged = random.nextBoolean();
            expected.set(startOffset, endOffset, isDamaged);
            ranges = DamagedRanges.updateRanges(ranges, new OffsetRange(startOffset, endOffset), isDamaged);

            BitSet actual = new BitSet();
            ranges.forEach(range -> actual.set((int) range.startOffset(), (int) range.endOffset()));
            if (offsetCount > 2 * DamagedRanges.MAX_RANGE_COUNT) {
                actual.and(expected);
            }
            assertThat(actual).isEqualTo(expected);
            assertThat(ranges).hasSizeLessThanOrEqualTo(DamagedRanges.MAX_RANGE_COUNT);
        }
    }
}
