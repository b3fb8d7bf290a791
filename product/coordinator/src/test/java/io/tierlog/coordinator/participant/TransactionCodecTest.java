package io.tierlog.coordinator.participant;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.tierlog.common.PartitionId;
import io.tierlog.common.format.CorruptDataException;
import java.util.UUID;
import org.junit.jupiter.api.Test;

class TransactionCodecTest {
    @Test
    void refusesAnEmptyTransactionalIdAsCorruptData() {
        PartitionId partitionId = new PartitionId(new UUID(1, 2), 0);
        ByteBuf frame = Unpooled.buffer();
        TransactionCodec.writeRequest(
                frame,
                new TransactionRequest.Enlist(
                        partitionId,
                        partitionId,
                        new ProducerIdentity(1, (short) 0),
                        new TransactionalWrite("a", true)));
        // The frame ends with the id's length, its one byte and a flag.
        frame.setInt(frame.writerIndex() - Integer.BYTES - 2, 0);

        assertThatThrownBy(() -> TransactionCodec.readRequest(frame))
                .isInstanceOf(CorruptDataException.class)
                .hasMessageContaining("length=0");
    }
}
