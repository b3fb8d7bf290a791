package io.tierlog.broker.write;

import io.tierlog.common.RequestException;
import io.tierlog.common.WindowLimit;
import java.util.concurrent.CompletableFuture;

/** Receives the outcome of an append, exactly once. */
public interface AppendCallback {
    /** Returns whether the time until this callback limits the producer's rate, so that the commit should not be paced. */
    default boolean isRoundTripBound() {
        return false;
    }

    default WindowLimit getWindowLimit() {
        return WindowLimit.NONE;
    }

    /**
     * Reports success.
     *
     * @param logAppendTimeMs -1 unless the topic uses log append time
     * @param throttleTimeMs how long the connection must send nothing more, because of disk pressure
     */
    void onAppended(long baseOffset, long logAppendTimeMs, long logStartOffset, int throttleTimeMs);

    void onFailed(RequestException failure);

    /** Returns a callback that completes {@code result} with the base offset. */
    static AppendCallback completeFuture(CompletableFuture<Long> result) {
        return new AppendCallback() {
            @Override
            public void onAppended(long baseOffset, long logAppendTimeMs, long logStartOffset, int throttleTimeMs) {
                result.complete(baseOffset);
            }

            @Override
            public void onFailed(RequestException failure) {
                result.completeExceptionally(failure);
            }
        };
    }
}
