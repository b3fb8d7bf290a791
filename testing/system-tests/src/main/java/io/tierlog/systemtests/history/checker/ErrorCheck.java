package io.tierlog.systemtests.history.checker;

import io.tierlog.systemtests.history.event.Event;
import java.util.Set;

/**
 * Checks that a fault reaches a client only as an error after which the same call may succeed, and that a call without
 * permission never succeeds.
 */
final class ErrorCheck {
    /** The client library classifies these as retriable, but they mean that a broker served or saw damaged bytes. */
    private static final Set<String> CORRUPTION_ERRORS = Set.of("CorruptRecordException");

    /** The normal outcomes of a commit by a member whose partitions have moved. */
    private static final Set<String> MEMBERSHIP_ERRORS =
            Set.of("CommitFailedException", "RebalanceInProgressException");

    /** The outcomes of a deletion whose creation has failed, or whose first attempt has succeeded. */
    private static final Set<String> MISSING_ENTITY_ERRORS =
            Set.of("ResourceNotFoundException", "GroupIdNotFoundException");

    private ErrorCheck() {}

    static void checkCall(Event.Call call, HistoryIndex index, CheckReport report) {
        Event.Failure failure = call.failure();
        if (failure == null) {
            if (call instanceof Event.UnauthorizedCall) {
                report.addViolation(ViolationKind.UNAUTHORIZED_ACCESS, call.endNanos(), call.toString());
            }
            return;
        }
        String name = failure.exceptionName();
        if (call instanceof Event.UnauthorizedCall unauthorized && name.equals("TopicAuthorizationException")) {
            report.addCount(HistoryChecker.REFUSALS + unauthorized.api(), 1);
            return;
        }
        report.addCount(HistoryChecker.ERRORS, 1);
        report.addCount(HistoryChecker.ERRORS + ": " + call.getClass().getSimpleName() + " " + name, 1);
        boolean permitted = failure.retriable()
                ? !CORRUPTION_ERRORS.contains(name)
                : switch (call) {
                    case Event.Commit _ -> MEMBERSHIP_ERRORS.contains(name);
                    case Event.EntityChange change -> !change.creation() && MISSING_ENTITY_ERRORS.contains(name);
                    case Event.FailedPoll poll
                    when poll.hasPositionRace() ->
                        index.consumerProtocolClients.contains(poll.client())
                                && index.leaderChanges.hasChangeNear(poll.endNanos());
                    // A scan of the compacted partition has read records that were lost meanwhile.
                    case Event.FailedPoll poll ->
                        name.equals("LogTruncationException")
                                && poll.client().startsWith(Event.KeyEvent.CLIENT_PREFIX)
                                && index.findDiskLossBefore(poll.endNanos()) > poll.startNanos();
                    default -> false;
                };
        if (!permitted) {
            report.addViolation(ViolationKind.NON_RETRIABLE_ERROR, call.endNanos(), call.toString());
        }
    }
}
