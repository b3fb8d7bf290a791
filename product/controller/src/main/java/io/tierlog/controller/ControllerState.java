package io.tierlog.controller;

import io.tierlog.common.format.AddedField;
import io.tierlog.common.format.BlobFormat;
import io.tierlog.metadata.MetadataImage;
import io.tierlog.metadata.MetadataPosition;
import io.tierlog.metadata.codec.MetadataCodec;
import io.tierlog.metadata.wire.AppliedPosition;
import io.tierlog.metadata.wire.LogEntry;
import java.io.IOException;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The immutable state that the metadata log builds on a controller.
 *
 * @param leaderships the most recent periods of one active controller each, oldest first
 * @param wallClockMs see {@link LogEntry#wallClockMs}
 */
record ControllerState(MetadataImage image, List<Leadership> leaderships, long wallClockMs) {

    static final ControllerState EMPTY = new ControllerState(MetadataImage.EMPTY, List.of(), 0);

    private static final int MAX_LEADERSHIP_COUNT = 4096;
    private static final BlobFormat FORMAT = new BlobFormat("Controller snapshot", 0x544C4353, 1);

    /**
     * The entries from {@code firstIndex} up to the next leadership's {@code previousIndex} have {@code leadershipId}.
     *
     * @param previousIndex the index of the state before this leadership; null if an earlier release has stored it
     */
    record Leadership(
            long firstIndex,
            long leadershipId,
            @AddedField @Nullable Long previousIndex) {}

    record StoredState(byte[] image, List<Leadership> leaderships, long wallClockMs) {}

    static ControllerState decodeSnapshot(byte[] snapshot) throws IOException {
        StoredState stored = MetadataCodec.decodeValue(
                FORMAT.decode(snapshot, "of the metadata log").payload(), StoredState.class);
        return new ControllerState(
                MetadataCodec.decodeSnapshot(stored.image()), stored.leaderships(), stored.wallClockMs());
    }

    byte[] encodeSnapshot() {
        return FORMAT.encode(MetadataCodec.encodeValue(
                new StoredState(MetadataCodec.encodeSnapshot(image), leaderships, wallClockMs), image.featureLevel()));
    }

    long getIndex() {
        return image.position().index();
    }

    boolean acceptsEntry(MetadataPosition position, LogEntry entry) {
        return entry.term() == position.term() && entry.baseIndex() == getIndex();
    }

    /** Returns the state after an accepted entry; this state itself if the entry only confirms the leadership. */
    ControllerState applyEntry(MetadataPosition position, LogEntry entry) {
        List<Leadership> newLeaderships = leaderships;
        if (leaderships.isEmpty() || leaderships.getLast().leadershipId() != entry.leadershipId()) {
            newLeaderships = Stream.concat(
                            leaderships.stream().skip(leaderships.size() < MAX_LEADERSHIP_COUNT ? 0 : 1),
                            Stream.of(new Leadership(position.index(), entry.leadershipId(), getIndex())))
                    .toList();
        } else if (entry.records().isEmpty() && entry.wallClockMs() == wallClockMs) {
            return this;
        }
        return new ControllerState(image.applyEntry(position, entry.records()), newLeaderships, entry.wallClockMs());
    }

    /** Returns whether the entry {@code applied}, of the same cluster and generation, is part of this state. */
    boolean containsEntry(AppliedPosition applied) {
        long index = applied.position().index();
        if (index > getIndex()) {
            return false;
        }
        for (Leadership leadership : leaderships.reversed()) {
            if (leadership.firstIndex() <= index) {
                return leadership.leadershipId() == applied.leadershipId();
            }
            if (leadership.previousIndex() != null && index > leadership.previousIndex()) {
                return false;
            }
        }
        return leaderships.size() == MAX_LEADERSHIP_COUNT;
    }
}
