package io.tierlog.storage.log;

import io.tierlog.storage.segment.SegmentFile;
import org.jspecify.annotations.Nullable;

/**
 * A change of a shard's segment files.
 *
 * @param file the only file that {@code action} changes, or null if it must run alone
 * @param onCompletion runs on the event loop
 */
record FileTask(@Nullable SegmentFile file, DiskTask action, Runnable onCompletion) {}
