package io.tierlog.server.lag;

/**
 * How far the committed offsets of one group are behind one topic.
 *
 * @param recordCount the sum over the partitions for which the group has committed an offset
 * @param ageMs a lower bound on the age of the oldest of those records
 */
public record GroupLag(String groupId, String topic, long recordCount, long ageMs) {}
