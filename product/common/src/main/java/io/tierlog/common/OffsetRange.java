package io.tierlog.common;

/** The offsets {@code [startOffset, endOffset)}. */
public record OffsetRange(long startOffset, long endOffset) {
    public boolean containsOffset(long offset) {
        return startOffset <= offset && offset < endOffset;
    }
}
