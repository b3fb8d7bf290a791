package io.tierlog.cli.operator;

import io.tierlog.common.RequestException;
import io.tierlog.runtime.system.ParallelCalls;
import io.tierlog.server.operator.OperatorClient;
import io.tierlog.server.operator.OperatorRequest;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import org.apache.kafka.common.protocol.Errors;

/** Sends the requests of {@code partition recover}, for each of which the controller searches the bucket. */
public final class RecoveryRequests {
    private static final int MAX_CONCURRENT_PARTITIONS = 32;
    private static final Duration STORE_RETRY_TIMEOUT = Duration.ofSeconds(10);

    private RecoveryRequests() {}

    /** Repeats {@code request} for {@link #STORE_RETRY_TIMEOUT} while the search fails, which precedes the controller's decision. */
    static <R> R sendRequest(OperatorClient client, OperatorRequest<R> request)
            throws IOException, InterruptedException {
        long deadlineNanos = System.nanoTime() + STORE_RETRY_TIMEOUT.toNanos();
        while (true) {
            try {
                return client.sendRequest(request);
            } catch (RequestException refusal) {
                if (refusal.getError() != Errors.KAFKA_STORAGE_ERROR || System.nanoTime() - deadlineNanos >= 0) {
                    throw refusal;
                }
            }
            Thread.sleep(Duration.ofMillis(200));
        }
    }

    /** Returns the results in the order of {@code partitions}. A failure ends the calls that have not completed. */
    public static <P, R> List<R> callForPartitions(List<P> partitions, ParallelCalls.IoCall<P, R> call)
            throws IOException {
        return ParallelCalls.applyToAll(partitions, MAX_CONCURRENT_PARTITIONS, call);
    }
}
