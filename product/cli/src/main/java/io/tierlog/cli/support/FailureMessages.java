package io.tierlog.cli.support;

import java.nio.file.FileSystemException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/** Turns exceptions into messages for the user. */
public final class FailureMessages {
    private FailureMessages() {}

    /** Returns the messages of {@code failure} and its causes, without wrappers and repetitions. */
    public static String describeFailure(Throwable failure) {
        List<String> messages = new ArrayList<>();
        for (Throwable cause = failure; cause != null; cause = cause.getCause()) {
            if (cause.getCause() != null && cause.getCause().toString().equals(cause.getMessage())) {
                continue;
            }
            String message = cause.getMessage() == null || cause instanceof FileSystemException
                    ? cause.getClass().getSimpleName() + " " + Objects.requireNonNullElse(cause.getMessage(), "")
                    : cause.getMessage();
            if (messages.stream().noneMatch(earlier -> earlier.contains(message))) {
                messages.add(message);
            }
        }
        return String.join(": ", messages).strip();
    }

    /** Returns whether {@code failure} indicates a programming error, whose report needs a stack trace. */
    public static boolean isDefect(Throwable failure) {
        return failure instanceof NullPointerException
                || failure instanceof ClassCastException
                || failure instanceof IndexOutOfBoundsException
                || (failure.getCause() != null && isDefect(failure.getCause()));
    }
}
