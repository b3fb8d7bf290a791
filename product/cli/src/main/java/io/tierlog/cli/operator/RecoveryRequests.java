package io.tierlog.cli.operator;

import io.tierlog.common.RequestException;
import io.tierlog.server.operator.OperatorClient;
import io.tierlog.server.operator.OperatorRequest;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CancellationException;
import java.util.stream.Gatherers;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.protocol.Errors;

/** Sends the requests of {@code partition recover}, for each of which the controller searches the bucket. */
final class RecoveryRequests {
    private static final int MAX_CONCURRENT_PARTITIONS = 32;
    private static final Duration STORE_RETRY_TIMEOUT = Duration.ofSeconds(10);

    /** The requests for one partition. */
    interface PartitionCall<R> {
        R sendRequests(TopicPartition partition) throws IOException, InterruptedException;
    }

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
    static <R> List<R> callForPartitions(List<TopicPartition> partitions, PartitionCall<R> call) throws IOException {
        try {
            return partitions.stream()
                    .gather(Gatherers.mapConcurrent(MAX_CONCURRENT_PARTITIONS, partition -> {
                        try {
                            return call.sendRequests(partition);
                        } catch (IOException failure) {
                            throw new UncheckedIOException(failure);
                        } catch (InterruptedException interruption) {
                            throw new CancellationException("The requests for " + partition + " were interrupted");
                        }
                    }))
                    .toList();
        } catch (UncheckedIOException failure) {
            throw failure.getCause();
        }
    }
}
