package io.tierlog.cli.support;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.PrintWriter;
import java.io.UncheckedIOException;
import java.util.Map;
import java.util.concurrent.Callable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Help.Visibility;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/** A command whose result is text or, with {@code --json}, one JSON document. Progress and warnings go to stderr. */
@Command(sortOptions = false, showDefaultValues = false)
@SuppressWarnings("NullAway.Init")
public abstract class BaseCommand implements Callable<Integer> {
    @Spec
    CommandSpec commandSpec;

    @Option(
            names = "--json",
            order = 100,
            showDefaultValue = Visibility.NEVER,
            description = "Print the result as one JSON document.")
    boolean json;

    private boolean resultPrinted;

    /** Runs the command. Any exception becomes a message and the exit code 1. */
    protected abstract void runCommand() throws Exception;

    @Override
    public final Integer call() throws Exception {
        runCommand();
        return CommandLine.ExitCode.OK;
    }

    /** With {@code --json}, prints the document of a command that failed before it had a result. */
    public final void printJsonError(String message) {
        if (json && !resultPrinted) {
            printResult(Map.of("error", message), "");
        }
    }

    /** Prints {@code document} with {@code --json}, and otherwise {@code text}. */
    protected final void printResult(Object document, String text) {
        resultPrinted = true;
        try {
            String output = json ? new ObjectMapper().writeValueAsString(document) : text.stripTrailing();
            if (!output.isEmpty()) {
                commandSpec.commandLine().getOut().println(output);
            }
        } catch (JsonProcessingException failure) {
            throw new UncheckedIOException(failure);
        }
    }

    /** Declares that the command writes its own document to stdout, and returns whether that must be JSON. */
    protected final boolean beginStreamedResult() {
        resultPrinted = true;
        return json;
    }

    protected final PrintWriter getOutput() {
        return commandSpec.commandLine().getOut();
    }

    protected final boolean isJsonRequested() {
        return json;
    }

    protected final void printMessage(String message) {
        commandSpec.commandLine().getErr().println(message);
    }

    /** Fails with the exit code 2 unless {@code condition} holds. */
    protected final void checkUsage(boolean condition, String message) {
        if (!condition) {
            throw createUsageError(message);
        }
    }

    protected final ParameterException createUsageError(String message) {
        return new ParameterException(commandSpec.commandLine(), message);
    }
}
