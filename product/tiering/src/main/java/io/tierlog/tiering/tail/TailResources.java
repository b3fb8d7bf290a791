package io.tierlog.tiering.tail;

import io.netty.buffer.ByteBufAllocator;
import io.tierlog.common.io.Clock;
import io.tierlog.common.io.Worker;
import io.tierlog.objectformat.BlockCodec;

/**
 * What the shards of one broker share to encode their tails.
 *
 * @param urgentEncoder replaces {@code encoder}, with a higher priority, in a collection for which a client waits
 * @param blockBytes the uncompressed size of a block, unless a single batch is larger
 * @param objectBytes the size from which a tail object takes no further block
 */
record TailResources(
        Clock clock,
        ByteBufAllocator allocator,
        BlockCodec codec,
        Worker encoder,
        Worker urgentEncoder,
        Worker diskReader,
        int blockBytes,
        long objectBytes) {}
