package io.tierlog.tiering.tail;

import static io.tierlog.simulatedio.ExpectedFailures.assertPromise;
import static org.assertj.core.api.Assertions.assertThat;

import io.tierlog.simulatedio.ExpectedFailure;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class UploadRateTest {
    private static final long NANOS_PER_BYTE = 2_000;

    /** Writes are to resume within about 3 s after a PUT that gets no response. */
    @Test
    @ExpectedFailure(
            "The latency of a broker's first large object counts as the store's rate, and delays the next hedge")
    void hedgesWithinThreeSecondsAfterAFirstSlowObject() {
        UploadRate rate = new UploadRate(64 << 20);
        rate.recordUpload(100_000, Duration.ofSeconds(3).toNanos());

        Duration hedgeDelay = Duration.ofNanos(rate.computeTransferNanos(300_000));

        assertPromise(() -> assertThat(hedgeDelay).isLessThanOrEqualTo(Duration.ofSeconds(3)));
    }

    @Test
    void delaysHedgesOnlyAfterTwoSlowObjects() {
        UploadRate rate = new UploadRate(64 << 20);
        rate.recordUpload(100_000, Duration.ofMillis(30).toNanos());

        rate.recordUpload(100_000, Duration.ofSeconds(3).toNanos());
        assertThat(Duration.ofNanos(rate.computeTransferNanos(500_000))).hasMillis(300);

        rate.recordUpload(500_000, Duration.ofSeconds(3).toNanos());
        assertThat(Duration.ofNanos(rate.computeTransferNanos(500_000))).hasSeconds(6);
    }

    @Test
    void forgetsALowRateAfterASmallObject() {
        UploadRate rate = new UploadRate(64 << 20);
        rate.recordUpload(100_000, Duration.ofSeconds(3).toNanos());
        rate.recordUpload(100_000, Duration.ofSeconds(3).toNanos());

        rate.recordUpload(1_000, Duration.ofMillis(30).toNanos());

        assertThat(rate.computeTransferNanos(900_000)).isZero();
    }

    @Test
    void keepsALowRateAfterASmallObjectThatWasSlow() {
        UploadRate rate = new UploadRate(64 << 20);
        rate.recordUpload(900_000, Duration.ofSeconds(9).toNanos());

        rate.recordUpload(1_000, Duration.ofSeconds(3).toNanos());

        assertThat(Duration.ofNanos(rate.computeTransferNanos(900_000))).hasSeconds(18);
    }

    @ParameterizedTest
    @ValueSource(ints = {1_000, 60_000, 70_000, 200_000, 4_000_000})
    void raisesTheSizeLimitOnlyTogetherWithTheHedgeDelay(int sizeBytes) {
        UploadRate rate = new UploadRate(64 << 20);
        long initialBytes = rate.getObjectBytes();

        rate.recordUpload(sizeBytes, NANOS_PER_BYTE * sizeBytes);

        boolean isSample = sizeBytes > 64 << 10;
        assertThat(rate.getObjectBytes()).isEqualTo(isSample ? 4_000_000 : initialBytes);
        assertThat(Duration.ofNanos(rate.computeTransferNanos(4_000_000))).hasSeconds(isSample ? 16 : 0);
    }
}
