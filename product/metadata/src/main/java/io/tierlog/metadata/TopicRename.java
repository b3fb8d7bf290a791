package io.tierlog.metadata;

import java.util.List;

/**
 * The last undelete of a topic under another name, or the last reuse of its name while it was deleted. Clients keep topic ids and sequences by name, so they must see another topic.
 *
 * @param renameCount the number of such changes so far
 * @param firstLeaderEpochs for each partition of that time, the lowest leader epoch that appends under the new name
 */
public record TopicRename(int renameCount, List<Integer> firstLeaderEpochs) {}
