package io.tierlog.tiering.read;

import io.tierlog.tiering.context.RemoteChain;
import java.util.function.BooleanSupplier;

/**
 * One attempt to read batches from the store.
 *
 * @param readAheadLimitOffset where the reader will continue from the local log or stop
 * @param isAbandoned whether the caller has cancelled the read; thread-safe
 */
record RemoteReadRequest(
        RemoteChain chain,
        long offset,
        long limitOffset,
        int maxBytes,
        long readAheadLimitOffset,
        String clientKey,
        BooleanSupplier isAbandoned) {}
