package io.tierlog.metadata.wire;

import io.tierlog.common.Endpoint;
import org.jspecify.annotations.Nullable;

/**
 * A reader as the active controller lists it. The list is not in the metadata log: readers register again with each
 * active controller.
 *
 * @param externalAddress where clients of the external listener reach the reader, or null if it has no such listener
 * @param storeFailure why the reader's recent reads from the store have failed, or null
 */
public record ReaderRegistration(
        int readerId,
        Endpoint clientAddress,
        @Nullable Endpoint externalAddress,
        @Nullable String rack,
        @Nullable String storeFailure) {
    public ReaderRegistration withStoreFailure(@Nullable String failure) {
        return new ReaderRegistration(readerId, clientAddress, externalAddress, rack, failure);
    }
}
