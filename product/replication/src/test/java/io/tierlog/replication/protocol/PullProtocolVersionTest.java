package io.tierlog.replication.protocol;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.tierlog.common.format.CorruptDataException;
import java.util.UUID;
import org.junit.jupiter.api.Test;

class PullProtocolVersionTest {
    @Test
    void refusesANewerPeerAndNamesBothVersions() throws CorruptDataException {
        UUID clusterId = new UUID(1, 2);
        ByteBuf preamble = Unpooled.buffer();
        PullProtocol.writePreamble(preamble, clusterId);
        PullProtocol.checkPreamble(preamble.duplicate(), clusterId);

        preamble.setShort(0, PullProtocol.VERSION + 1);

        assertThatThrownBy(() -> PullProtocol.checkPreamble(preamble, clusterId))
                .hasMessageContainingAll(
                        "uses replication protocol version=" + (PullProtocol.VERSION + 1),
                        "supports version=" + PullProtocol.VERSION);
    }
}
