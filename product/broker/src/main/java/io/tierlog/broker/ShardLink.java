package io.tierlog.broker;

import io.tierlog.common.io.EventLoop;

/**
 * The two directions between a calling event loop and the shard that owns a partition, which may be the same.
 *
 * @param requests used only on the calling loop
 * @param responses used only on {@code owner}
 */
record ShardLink(Shard owner, Mailbox requests, Mailbox responses) {
    static ShardLink connectLoop(EventLoop caller, Shard owner) {
        return new ShardLink(owner, new Mailbox(caller, owner.getLoop()), new Mailbox(owner.getLoop(), caller));
    }
}
