package io.tierlog.common;

import org.apache.kafka.common.protocol.Errors;

/** The definitive refusal of a request, with the error code that a Kafka client receives. It has no stack trace. */
public final class RequestException extends RuntimeException {
    private static final long serialVersionUID = 1;

    private final Errors error;

    public RequestException(Errors error, String message) {
        super(message, null, false, false);
        this.error = error;
    }

    public Errors getError() {
        return error;
    }
}
