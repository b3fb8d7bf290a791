package io.tierlog.tiering.read;

import io.tierlog.tiering.context.RemoteChain;

/**
 * One attempt to read batches from the store.
 *
 * @param readAheadLimitOffset where the reader will continue from the local log or stop
 */
record RemoteReadRequest(
        RemoteChain chain, long offset, long limitOffset, int maxBytes, long readAheadLimitOffset, String clientKey) {}
