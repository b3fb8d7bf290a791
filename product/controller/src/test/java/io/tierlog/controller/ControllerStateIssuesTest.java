package io.tierlog.controller;

import static io.tierlog.simulatedio.ExpectedFailures.assertPromise;
import static org.assertj.core.api.Assertions.assertThat;

import io.tierlog.metadata.MetadataPosition;
import io.tierlog.metadata.wire.AppliedPosition;
import io.tierlog.metadata.wire.LogEntry;
import io.tierlog.simulatedio.ExpectedFailure;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.Test;

/** An open bug of the check that halts a controller whose log lacks an entry of a broker. */
class ControllerStateIssuesTest {
    private static final UUID CLUSTER_ID = new UUID(1, 1);

    private ControllerState state = ControllerState.EMPTY;

    @Test
    @ExpectedFailure("A lost last entry counts as present if Raft's own entry of the next term has taken its index")
    void detectsTheLossOfTheLastEntryOfALeadership() {
        applyEntry(new MetadataPosition(1, 84));
        applyEntry(new MetadataPosition(2, 87));
        assertThat(state.containsEntry(new AppliedPosition(CLUSTER_ID, 0, new MetadataPosition(1, 84), 1)))
                .isTrue();

        assertPromise(() -> assertThat(
                        state.containsEntry(new AppliedPosition(CLUSTER_ID, 0, new MetadataPosition(1, 85), 1)))
                .isFalse());
    }

    /** The term is also the leadership id. */
    private void applyEntry(MetadataPosition position) {
        state = state.applyEntry(
                position, new LogEntry(position.term(), position.term(), state.getIndex(), 0, List.of()));
    }
}
