package io.tierlog.server.api;

import io.tierlog.common.RequestException;
import org.apache.kafka.common.protocol.Errors;

/** The refusals of Kafka features that Tierlog does not offer. */
public final class UnsupportedFeatures {
    private UnsupportedFeatures() {}

    /**
     * Uses the one error code on which both the Java producer and librdkafka stop and show the message. The Java producer
     * drops the message of TRANSACTIONAL_ID_AUTHORIZATION_FAILED, and librdkafka retries the remaining codes.
     */
    public static RequestException createTransactionRefusal() {
        return new RequestException(
                Errors.CLUSTER_AUTHORIZATION_FAILED,
                "Tierlog does not support transactions; remove transactional.id from the producer's configuration");
    }

    public static RequestException createShareGroupRefusal() {
        return new RequestException(Errors.UNSUPPORTED_VERSION, "Tierlog does not support share groups");
    }
}
