package io.tierlog.controller.raft;

import java.io.IOException;

/** A controller has refused a request for a reason that a repetition does not remove. */
final class RefusalException extends IOException {
    private static final long serialVersionUID = 1;

    RefusalException(String message) {
        super(message);
    }
}
