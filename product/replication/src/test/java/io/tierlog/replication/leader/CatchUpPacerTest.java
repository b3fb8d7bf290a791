package io.tierlog.replication.leader;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.Random;
import java.util.function.LongUnaryOperator;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CatchUpPacerTest {
    private static final int READ_BYTES = 512 << 10;
    private static final long MILLISECOND = 1_000_000;

    private record Transfer(CatchUpPacer pacer, long sentNanos, long syncedNanos) {}

    private final List<Long> queueingNanos = new ArrayList<>();

    @ParameterizedTest
    @CsvSource({"1, 1000e6, 2", "2, 200e6, 2", "16, 200e6, 2", "16, 1000e6, 2", "16, 200e6, 80"})
    void usesMostOfALinkAndKeepsItsQueueShort(int streamCount, double linkBytesPerSecond, int baseDelayMs) {
        double rate = simulateLink(streamCount, linkBytesPerSecond, 30, _ -> baseDelayMs * MILLISECOND);
        queueingNanos.sort(null);
        assertThat(rate).isGreaterThan(0.7 * linkBytesPerSecond);
        assertThat(queueingNanos.get(queueingNanos.size() * 9 / 10)).isLessThan(2 * CatchUpPacer.MAX_QUEUEING_NANOS);
    }

    /** The delays are those of a follower on an overloaded machine: a median of 15 ms and a p90 of 55 ms, whatever the rate. */
    @Test
    void usesMostOfALinkAlthoughHalfOfTheSyncsAreLate() {
        Random random = new Random(1);
        double rate = simulateLink(8, 200e6, 10, _ -> (long) (15 * MILLISECOND * Math.exp(random.nextGaussian())));

        queueingNanos.sort(null);
        assertThat(rate).isGreaterThan(0.7 * 200e6);
        assertThat(queueingNanos.get(queueingNanos.size() * 9 / 10)).isLessThan(2 * CatchUpPacer.MAX_QUEUEING_NANOS);
    }

    @Test
    void speedsUpEvenIfTheDelayNeverReturnsToItsMinimum() {
        double rate = simulateLink(1, 1000e6, 300, nowNanos -> (nowNanos == 0 ? 1 : 200) * MILLISECOND);
        assertThat(rate)
                .isBetween(5 * CatchUpPacer.INITIAL_BYTES_PER_SECOND, 15 * CatchUpPacer.INITIAL_BYTES_PER_SECOND);
    }

    @Test
    void chargesOnlyTheBytesThatWereRead() {
        CatchUpPacer pacer = new CatchUpPacer(0);
        assertThat(pacer.reserveRead(READ_BYTES, 0)).isZero();
        pacer.releaseReservedBytes(READ_BYTES - 4000);
        assertThat(pacer.reserveRead(READ_BYTES, 0)).isBetween(MILLISECOND - 1, MILLISECOND + 1);
    }

    /** Returns the mean rate of streams that always have batches to send through one link. */
    private double simulateLink(
            int streamCount, double linkBytesPerSecond, int seconds, LongUnaryOperator getBaseDelayNanos) {
        List<CatchUpPacer> pacers =
                Stream.generate(() -> new CatchUpPacer(0)).limit(streamCount).toList();
        Queue<Transfer> transfers = new PriorityQueue<>(Comparator.comparingLong(Transfer::syncedNanos));
        long linkFreeNanos = 0;
        long syncedBytes = 0;
        for (long nowNanos = 0; nowNanos < seconds * 1000L * MILLISECOND; nowNanos += MILLISECOND / 2) {
            while (!transfers.isEmpty() && transfers.element().syncedNanos() <= nowNanos) {
                Transfer transfer = transfers.remove();
                transfer.pacer().recordSync(transfer.sentNanos(), nowNanos);
                syncedBytes += READ_BYTES;
            }
            for (CatchUpPacer pacer : pacers) {
                while (pacer.reserveRead(READ_BYTES, nowNanos) == 0) {
                    queueingNanos.add(Math.max(0, linkFreeNanos - nowNanos));
                    linkFreeNanos = Math.max(linkFreeNanos, nowNanos) + (long) (READ_BYTES * 1e9 / linkBytesPerSecond);
                    transfers.add(
                            new Transfer(pacer, nowNanos, linkFreeNanos + getBaseDelayNanos.applyAsLong(nowNanos)));
                }
            }
        }
        return (double) syncedBytes / seconds;
    }
}
