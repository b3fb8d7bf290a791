package io.tierlog.systemtests.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.EOFException;
import java.net.SocketException;
import java.time.Duration;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import javax.net.ssl.SSLException;
import org.apache.kafka.common.protocol.Errors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A limit of docs/limits.md: {@code probe} succeeds for {@code acceptedValue}, and gets {@code refusal} for {@code refusedValue}. */
record Limit(String name, int acceptedValue, int refusedValue, Errors refusal, Probe probe) {
    /** Stands for a connection that the broker has closed. */
    static final Errors CLOSED = Errors.NETWORK_EXCEPTION;

    private static final Logger LOG = LoggerFactory.getLogger(Limit.class);

    /** Half of the timeout of the requests, so that a refusal is not the result of one. */
    private static final Duration MAX_REFUSAL_TIME = Duration.ofSeconds(30);

    /** Sends a request in which the limited quantity has a value. */
    @FunctionalInterface
    interface Probe {
        Errors sendRequest(int value) throws Exception;
    }

    /** Adds the entries from {@code startIndex} to {@code endIndex}, or replaces them. */
    @FunctionalInterface
    interface EntryWriter {
        Errors writeEntries(int startIndex, int endIndex) throws Exception;
    }

    Limit(String name, int maxValue, Errors refusal, Probe probe) {
        this(name, maxValue, maxValue + 1, refusal, probe);
    }

    /**
     * Returns a probe that raises the number of stored entries to its value. Of the accepted entries it repeats only the last, so
     * a refusal after a restart proves that the others have survived.
     */
    static Probe createFillingProbe(int batchSize, EntryWriter writer) {
        int[] acceptedCount = {0};
        return count -> {
            for (int start = Math.min(acceptedCount[0], count - 1); start < count; start += batchSize) {
                int end = Math.min(count, start + batchSize);
                Errors error = writer.writeEntries(start, end);
                if (error != Errors.NONE) {
                    return error;
                }
                acceptedCount[0] = Math.max(acceptedCount[0], end);
            }
            return Errors.NONE;
        };
    }

    /** Returns the first error of {@code errorCodes}, which must not be empty. */
    static Errors findError(IntStream errorCodes) {
        return Errors.forCode((short) errorCodes
                .reduce((first, second) -> first == 0 ? second : first)
                .orElseThrow());
    }

    /** Returns the padding for which {@code sizeFunction} returns exactly {@code sizeBytes}. */
    static int computePadding(int sizeBytes, IntUnaryOperator sizeFunction) {
        int paddingBytes = sizeBytes - sizeFunction.applyAsInt(0);
        // The length fields grow with the padding.
        return paddingBytes + sizeBytes - sizeFunction.applyAsInt(paddingBytes);
    }

    void verifyLimit() throws Exception {
        long startNanos = System.nanoTime();
        assertThat(runProbe(acceptedValue)).as("%s=%d", name, acceptedValue).isEqualTo(Errors.NONE);
        long acceptedNanos = System.nanoTime();
        assertThat(runProbe(refusedValue)).as("%s=%d", name, refusedValue).isEqualTo(refusal);
        Duration refusalTime = Duration.ofNanos(System.nanoTime() - acceptedNanos);
        LOG.info(
                "{}: accepted in {} ms, refused in {} ms",
                name,
                (acceptedNanos - startNanos) / 1_000_000,
                refusalTime.toMillis());
        assertThat(refusalTime).as("the refusal of %s=%d", name, refusedValue).isLessThan(MAX_REFUSAL_TIME);
    }

    private Errors runProbe(int value) throws Exception {
        try {
            return probe.sendRequest(value);
        } catch (EOFException | SocketException | SSLException _) {
            return CLOSED;
        }
    }
}
