package io.tierlog.server.api;

import io.tierlog.common.RequestException;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeoutException;
import org.apache.kafka.common.protocol.Errors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Converts failures into the errors that clients receive. */
public final class Failures {
    private static final Logger LOG = LoggerFactory.getLogger(Failures.class);

    /** Messages quote the client's input, and must fit a protocol string. */
    private static final int MAX_MESSAGE_LENGTH = 2000;

    private Failures() {}

    /** Returns the refusal that {@code failure} stands for. Anything but a refusal or a timeout is a defect, and is logged. */
    public static RequestException convertToRefusal(Throwable failure) {
        return switch (failure) {
            case CompletionException wrapper when wrapper.getCause() != null -> convertToRefusal(wrapper.getCause());
            case RequestException refusal -> refusal;
            case TimeoutException _ ->
                new RequestException(
                        Errors.REQUEST_TIMED_OUT,
                        "The controller quorum did not answer in time; a requested change may still take effect");
            default -> {
                LOG.error("A request failed unexpectedly", failure);
                yield new RequestException(Errors.UNKNOWN_SERVER_ERROR, failure.toString());
            }
        };
    }

    public static String formatMessage(RequestException refusal) {
        String message = String.valueOf(refusal.getMessage());
        return message.length() <= MAX_MESSAGE_LENGTH ? message : message.substring(0, MAX_MESSAGE_LENGTH) + "...";
    }
}
