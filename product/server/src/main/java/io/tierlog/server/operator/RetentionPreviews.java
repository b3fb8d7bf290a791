package io.tierlog.server.operator;

import io.tierlog.tiering.retention.RetentionPreview;
import java.util.List;

/** What a retention change would delete from the partitions that one broker leads. */
public record RetentionPreviews(int topicPartitionCount, List<RetentionPreview> partitions) {}
