package io.tierlog.controller.raft;

import java.io.IOException;

/** A call to another controller failed. It has no stack trace, because Ratis logs it while a member is down. */
final class PeerCallException extends IOException {
    private static final long serialVersionUID = 1;

    PeerCallException(String message) {
        super(message);
    }

    @Override
    public synchronized Throwable fillInStackTrace() {
        return this;
    }
}
