package io.tierlog.broker.routing;

import io.tierlog.common.io.EventLoop;

/**
 * The two directions between a calling event loop and the shard that owns a partition, which may be the same.
 *
 * @param owner the part of that shard which executes the requests
 * @param requests used only on the calling loop
 * @param responses used only on the owning shard
 */
public record ShardLink<T>(T owner, Mailbox requests, Mailbox responses) {
    public static <T> ShardLink<T> connectLoops(EventLoop callerLoop, EventLoop ownerLoop, T owner) {
        return new ShardLink<>(owner, new Mailbox(callerLoop, ownerLoop), new Mailbox(ownerLoop, callerLoop));
    }

    /** Returns a link to another part of the same shard. It shares the mailboxes, and so their hand-offs. */
    public <U> ShardLink<U> withOwner(U otherOwner) {
        return new ShardLink<>(otherOwner, requests, responses);
    }
}
