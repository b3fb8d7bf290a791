package io.tierlog.benchmark.replay;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierlog.benchmark.records.RecordFactory;
import java.nio.ByteBuffer;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class ReplayHistoryTest {
    @Test
    void acceptsARecordOnlyUnchangedAndAtItsOwnOffset() {
        byte[] value = new RecordFactory(1, 100, true, 0).createValue(new SplittableRandom(2), 3, 40, 0);
        assertThat(ReplayHistory.isExpectedValue(3, 40, ByteBuffer.wrap(value))).isTrue();
        assertThat(ReplayHistory.isExpectedValue(3, 41, ByteBuffer.wrap(value))).isFalse();
        assertThat(ReplayHistory.isExpectedValue(4, 40, ByteBuffer.wrap(value))).isFalse();
        value[value.length - 1] ^= 1;
        assertThat(ReplayHistory.isExpectedValue(3, 40, ByteBuffer.wrap(value))).isFalse();
    }
}
