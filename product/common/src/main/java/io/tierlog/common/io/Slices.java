package io.tierlog.common.io;

import java.util.List;
import java.util.function.Consumer;

/** Visits a long list in several tasks of an event loop, so that the loop serves its sockets between them. */
public final class Slices {
    public static final int SLICE_LENGTH = 256;

    private Slices() {}

    /** Visits {@code elements} in order and then runs {@code onVisited}; within this call if they fit into one slice. Called on {@code loop}. */
    public static <T> void visitElements(EventLoop loop, List<T> elements, Consumer<T> visitor, Runnable onVisited) {
        if (elements.size() <= SLICE_LENGTH) {
            elements.forEach(visitor);
            onVisited.run();
        } else {
            visitSlice(loop, elements, 0, visitor, onVisited);
        }
    }

    private static <T> void visitSlice(
            EventLoop loop, List<T> elements, int startIndex, Consumer<T> visitor, Runnable onVisited) {
        int endIndex = Math.min(elements.size(), startIndex + SLICE_LENGTH);
        // Netty runs 64 submitted tasks before it checks the time, but starts a timer only after the next poll.
        loop.schedule(0, () -> {
            if (startIndex == endIndex) {
                onVisited.run();
            } else {
                elements.subList(startIndex, endIndex).forEach(visitor);
                visitSlice(loop, elements, endIndex, visitor, onVisited);
            }
        });
    }
}
