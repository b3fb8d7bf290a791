package io.tierlog.simulatedio;

/**
 * Unwinds the stack of a simulated process that has crashed. {@link Simulation} catches it at the end of an event; a test
 * sees it only when it calls the process's code outside an event.
 */
public final class ProcessTerminatedError extends Error {
    private static final long serialVersionUID = 1;

    ProcessTerminatedError(String nodeName) {
        super("The process of node=" + nodeName + " has terminated", null, false, false);
    }
}
