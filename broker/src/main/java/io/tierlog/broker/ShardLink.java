package io.tierlog.broker;

/**
 * The two directions between a calling shard and the shard that owns a partition, which may be the same.
 *
 * @param requests used only on the calling shard
 * @param responses used only on {@code owner}
 */
record ShardLink(Shard owner, Mailbox requests, Mailbox responses) {
    static ShardLink connectShards(Shard caller, Shard owner) {
        return new ShardLink(
                owner, new Mailbox(caller.getLoop(), owner.getLoop()), new Mailbox(owner.getLoop(), caller.getLoop()));
    }
}
