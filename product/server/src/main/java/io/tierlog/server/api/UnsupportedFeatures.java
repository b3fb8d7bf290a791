package io.tierlog.server.api;

import io.tierlog.common.RequestException;
import org.apache.kafka.common.protocol.Errors;

/** The refusals of Kafka features that Tierlog does not offer. */
public final class UnsupportedFeatures {
    private UnsupportedFeatures() {}

    public static RequestException createShareGroupRefusal() {
        return new RequestException(Errors.UNSUPPORTED_VERSION, "Tierlog does not support share groups");
    }
}
