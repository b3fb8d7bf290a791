package io.tierlog.controller;

import io.tierlog.metadata.MetadataPosition;
import io.tierlog.metadata.wire.ControllerMessage;
import java.util.Collection;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The encoded frames of the most recent deltas, up to a total size. Owned by the controller's loop. */
final class DeltaHistory {
    private final int capacityBytes;
    private final NavigableMap<Long, byte[]> framesByBaseIndex = new TreeMap<>();
    private long sizeBytes;
    private long lastIndex = MetadataPosition.NONE.index();

    DeltaHistory(int capacityBytes) {
        this.capacityBytes = capacityBytes;
    }

    /** Appends a delta and returns its frame. */
    byte[] appendDelta(ControllerMessage.Delta delta, int featureLevel) {
        byte[] frame = ControllerMessage.CODEC.encodeBroadcast(delta, featureLevel);
        framesByBaseIndex.put(delta.entry().baseIndex(), frame);
        lastIndex = delta.position().index();
        sizeBytes += frame.length;
        while (sizeBytes > capacityBytes) {
            sizeBytes -= framesByBaseIndex.pollFirstEntry().getValue().length;
        }
        return frame;
    }

    void resetHistory(long index) {
        framesByBaseIndex.clear();
        sizeBytes = 0;
        lastIndex = index;
    }

    /** Returns the frames that lead from the image at {@code index} to the current one, or null if some are gone. */
    @Nullable
    Collection<byte[]> findFramesAfter(long index) {
        return index == lastIndex || framesByBaseIndex.containsKey(index)
                ? framesByBaseIndex.tailMap(index, true).values()
                : null;
    }
}
