package io.tierlog.tiering.read;

/**
 * A read of committed batches, from the one that contains {@code offset} on: at least one, none at or above {@code limitOffset}, and
 * otherwise at most {@code maxBytes}.
 *
 * @param offset at or above the log start offset, and not in a gap
 * @param readCommitted whether the result lists the aborted transactions; {@code limitOffset} is then at most the last stable offset
 * @param clientKey identifies the client among which the cold budget is shared
 */
public record ColdReadRequest(long offset, long limitOffset, int maxBytes, boolean readCommitted, String clientKey) {
    ColdReadRequest withOffset(long newOffset) {
        return new ColdReadRequest(newOffset, limitOffset, maxBytes, readCommitted, clientKey);
    }

    ColdReadRequest limitBytes(int limitBytes) {
        return new ColdReadRequest(offset, limitOffset, Math.min(maxBytes, limitBytes), readCommitted, clientKey);
    }
}
