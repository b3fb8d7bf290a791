package io.tierlog.controller;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierlog.common.format.BlobFormat;
import io.tierlog.metadata.MetadataPosition;
import io.tierlog.metadata.codec.MetadataCodec;
import io.tierlog.metadata.wire.AppliedPosition;
import io.tierlog.metadata.wire.LogEntry;
import java.io.IOException;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.Test;

/** The check that halts a controller whose log lacks an entry of a broker. */
class ControllerStateTest {
    private static final UUID CLUSTER_ID = new UUID(1, 1);

    private ControllerState state = ControllerState.EMPTY;

    @Test
    void detectsTheLossOfTheLastEntryOfALeadership() {
        applyEntry(new MetadataPosition(1, 84));
        applyEntry(new MetadataPosition(2, 87));
        assertThat(state.containsEntry(new AppliedPosition(CLUSTER_ID, 0, new MetadataPosition(1, 84), 1)))
                .isTrue();

        assertThat(state.containsEntry(new AppliedPosition(CLUSTER_ID, 0, new MetadataPosition(1, 85), 1)))
                .isFalse();
    }

    @Test
    void opensASnapshotWithoutPreviousIndexes() throws IOException {
        applyEntry(new MetadataPosition(1, 84));
        byte[] payload = MetadataCodec.encodeValue(new ReleasedState(
                MetadataCodec.encodeSnapshot(state.image()), List.of(new ReleasedLeadership(84, 1)), 0));

        state = ControllerState.decodeSnapshot(new BlobFormat("Controller snapshot", 0x544C4353, 1).encode(payload));

        assertThat(state.containsEntry(new AppliedPosition(CLUSTER_ID, 0, new MetadataPosition(1, 84), 1)))
                .isTrue();
    }

    record ReleasedLeadership(long firstIndex, long leadershipId) {}

    record ReleasedState(byte[] image, List<ReleasedLeadership> leaderships, long wallClockMs) {}

    /** The term is also the leadership id. */
    private void applyEntry(MetadataPosition position) {
        state = state.applyEntry(
                position, new LogEntry(position.term(), position.term(), state.getIndex(), 0, List.of()));
    }
}
