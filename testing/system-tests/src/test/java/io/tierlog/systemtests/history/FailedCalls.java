package io.tierlog.systemtests.history;

import io.tierlog.systemtests.history.event.Event;
import io.tierlog.systemtests.history.event.HistoryFile;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Collectors;

/** Summarizes the errors that the clients of a history have received, for the message of a failed test. */
final class FailedCalls {
    private FailedCalls() {}

    /** Returns one line for each kind of call, client and exception, with the wall-clock times of its first and last failure. */
    static String formatSummary(Path historyFile) throws IOException {
        AtomicReference<Instant> startTime = new AtomicReference<>();
        Map<String, LongSummaryStatistics> endNanosByKind = new TreeMap<>();
        HistoryFile.readEvents(historyFile, event -> {
            if (event instanceof Event.Header header) {
                startTime.set(Instant.ofEpochMilli(header.startTimeMs()));
            } else if (event instanceof Event.Call call && call.failure() != null) {
                String kind = String.join(
                        " ",
                        call.getClass().getSimpleName(),
                        getClientName(call),
                        call.failure().exceptionName());
                endNanosByKind
                        .computeIfAbsent(kind, _ -> new LongSummaryStatistics())
                        .accept(call.endNanos());
            }
        });
        return endNanosByKind.entrySet().stream()
                .map(entry -> "%s: %d from %s to %s"
                        .formatted(
                                entry.getKey(),
                                entry.getValue().getCount(),
                                startTime.get().plusNanos(entry.getValue().getMin()),
                                startTime.get().plusNanos(entry.getValue().getMax())))
                .collect(Collectors.joining("\n", "Failed calls:\n", ""));
    }

    private static String getClientName(Event.Call call) {
        return switch (call) {
            case Event.Send send -> send.client();
            case Event.FailedPoll poll -> poll.client();
            case Event.Commit commit -> commit.group();
            case Event.CommitFetch fetch -> fetch.group();
            default -> "admin";
        };
    }
}
