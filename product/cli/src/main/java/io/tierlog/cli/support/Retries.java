package io.tierlog.cli.support;

import io.tierlog.common.RequestException;
import java.io.IOException;
import java.time.Duration;
import org.apache.kafka.common.errors.RetriableException;

/** Repeats requests that change nothing, or that are idempotent. */
public final class Retries {
    /** One attempt; it fails with {@link IOException} or {@link RequestException}. */
    public interface Attempt {
        void sendRequest() throws IOException, InterruptedException;
    }

    private static final Duration RETRY_DELAY = Duration.ofMillis(250);

    private Retries() {}

    /** Repeats {@code attempt} until it succeeds, or throws {@code failureMessage} with the last cause after {@code timeout}. */
    public static void repeatRequest(Duration timeout, String failureMessage, Attempt attempt)
            throws InterruptedException {
        long startNanos = System.nanoTime();
        while (true) {
            try {
                attempt.sendRequest();
                return;
            } catch (IOException | RequestException failure) {
                boolean isFinal = failure instanceof RequestException refusal
                        && !(refusal.getError().exception() instanceof RetriableException);
                if (isFinal || System.nanoTime() - startNanos >= timeout.toNanos()) {
                    throw new CommandException(failureMessage + ": " + FailureMessages.describeFailure(failure));
                }
            }
            Thread.sleep(RETRY_DELAY);
        }
    }
}
