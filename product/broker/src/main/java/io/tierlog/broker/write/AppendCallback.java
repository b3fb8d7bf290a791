package io.tierlog.broker.write;

import io.tierlog.common.RequestException;

/** Receives the outcome of an append, exactly once. */
public interface AppendCallback {
    /**
     * Reports success.
     *
     * @param logAppendTimeMs -1 unless the topic uses log append time
     * @param throttleTimeMs how long the connection must send nothing more, because of disk pressure
     */
    void onAppended(long baseOffset, long logAppendTimeMs, long logStartOffset, int throttleTimeMs);

    void onFailed(RequestException failure);
}
