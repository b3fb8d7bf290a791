package io.tierlog.cli.operator;

import com.fasterxml.jackson.databind.ObjectMapper;
import io.tierlog.cli.support.ClientCommand;
import io.tierlog.cli.support.CommandException;
import io.tierlog.cli.support.FailureMessages;
import io.tierlog.cli.support.Timestamps;
import io.tierlog.common.RequestException;
import io.tierlog.metadata.AuditEvent;
import io.tierlog.metadata.access.AccessPolicy;
import io.tierlog.metadata.access.AuditAction;
import io.tierlog.server.operator.AuditEvents;
import io.tierlog.server.operator.OperatorClient;
import io.tierlog.server.operator.OperatorRequest;
import java.io.IOException;
import java.io.PrintWriter;
import java.time.Instant;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeFormatterBuilder;
import java.util.Locale;
import org.apache.kafka.common.resource.ResourceType;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Prints the audit log one object at a time, so that its length does not matter. */
@Command(
        name = "audit",
        description = "Show who changed what, when and from where, and the denied attempts, oldest first.")
public final class AuditCommand extends ClientCommand {
    /** One element of the array {@code events} in the output of {@code --json}. */
    record Row(
            String time,
            int generation,
            long sequence,
            String user,
            String address,
            String operation,
            String resource,
            boolean denied,
            String oldValue,
            String newValue) {
        static Row fromEvent(AuditEvent event) {
            AuditAction action = event.action();
            return new Row(
                    TIME_FORMAT.format(Instant.ofEpochMilli(event.timestampMs())),
                    event.generation(),
                    event.sequence(),
                    action.requester().principal(),
                    action.requester().address(),
                    action.operation(),
                    action.resource(),
                    action.denied(),
                    action.oldValue(),
                    action.newValue());
        }
    }

    private static final DateTimeFormatter TIME_FORMAT =
            new DateTimeFormatterBuilder().appendInstant(3).toFormatter(Locale.ROOT);

    @Option(
            names = "--from",
            order = 0,
            paramLabel = "TIME",
            description = "Only events at or after " + Timestamps.SYNTAX + ".")
    @Nullable
    String fromTime;

    @Option(names = "--to", order = 1, paramLabel = "TIME", description = "Only events before this time.")
    @Nullable
    String toTime;

    @Option(names = "--topic", order = 2, paramLabel = "NAME", description = "Only events about this topic.")
    @Nullable
    String topic;

    @Option(names = "--user", order = 3, paramLabel = "NAME", description = "Only what this user did or attempted.")
    @Nullable
    String user;

    private final ObjectMapper mapper = new ObjectMapper();
    private long fromMs;
    private long toMs;
    private @Nullable AuditEvent lastEvent;
    private long printedCount;

    @Override
    protected void runCommand() throws IOException {
        fromMs = parseTime("--from", fromTime, 0);
        toMs = parseTime("--to", toTime, Long.MAX_VALUE);
        OperatorClient client = createOperatorClient();
        // Read first: an event leaves the metadata only after its object is in the bucket.
        AuditEvents recentEvents = client.sendRequest(new OperatorRequest.ReadRecentAuditEvents());
        boolean isJson = beginStreamedResult();
        PrintWriter output = getOutput();
        output.print(isJson ? "{\"events\":[" : "");
        try {
            String continuationToken = null;
            do {
                var page = client.sendRequest(new OperatorRequest.ListAuditObjects(fromMs, toMs, continuationToken));
                for (String name : page.names()) {
                    printEvents(client.sendRequest(new OperatorRequest.ReadAuditObject(name)));
                }
                continuationToken = page.continuationToken();
            } while (continuationToken != null && !output.checkError());
        } catch (IOException | RequestException failure) {
            throw new CommandException("The output may lack older events: " + FailureMessages.describeFailure(failure));
        } finally {
            // The recent events are needed during a store outage too.
            printEvents(recentEvents);
            output.print(isJson ? "]}\n" : "");
            output.flush();
        }
    }

    private void printEvents(AuditEvents page) throws IOException {
        for (AuditEvent event : page.events()) {
            if (lastEvent != null && AuditEvent.ORDER.compare(event, lastEvent) <= 0) {
                continue;
            }
            lastEvent = event;
            if (matchesFilters(event)) {
                Row row = Row.fromEvent(event);
                getOutput()
                        .print(
                                isJsonRequested()
                                        ? (printedCount++ > 0 ? ",\n" : "") + mapper.writeValueAsString(row)
                                        : row.time() + "  " + event.action().formatText() + "\n");
            }
        }
    }

    private boolean matchesFilters(AuditEvent event) {
        String principal = event.action().requester().principal();
        return Math.max(0, event.timestampMs()) >= fromMs
                && event.timestampMs() < toMs
                && (topic == null
                        || event.action().resource().equals(AuditAction.formatResource(ResourceType.TOPIC, topic)))
                && (user == null || principal.equals(user) || principal.equals(AccessPolicy.PRINCIPAL_PREFIX + user));
    }

    private long parseTime(String option, @Nullable String text, long defaultMs) {
        return text == null
                ? defaultMs
                : Timestamps.parseTimestampMs(text)
                        .orElseThrow(
                                () -> createUsageError("%s=%s is not %s".formatted(option, text, Timestamps.SYNTAX)));
    }
}
