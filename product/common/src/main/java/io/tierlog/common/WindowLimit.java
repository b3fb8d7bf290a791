package io.tierlog.common;

/**
 * How a request relates to a producer whose rate is limited by its requests in flight. One batch for each shard of the request has it.
 *
 * @param isSuccessor whether the producer has sent it in response to the acknowledgement of a request with {@code hasSuccessor}
 * @param hasSuccessor whether the producer has a backlog, so that it sends another request as soon as this one is acknowledged
 */
public record WindowLimit(boolean isSuccessor, boolean hasSuccessor) {
    public static final WindowLimit NONE = new WindowLimit(false, false);
}
