package io.tierlog.cli.support;

/** An expected failure of a command. Its message is all that the user sees. */
public final class CommandException extends RuntimeException {
    private static final long serialVersionUID = 1;

    public CommandException(String message) {
        super(message);
    }
}
