package io.tierlog.server.network;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import org.apache.kafka.common.message.InitProducerIdRequestData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.requests.InitProducerIdRequest;
import org.apache.kafka.common.requests.RequestHeader;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RequestKindTest {
    @ParameterizedTest
    @CsvSource({"client, , INDEPENDENT", ", , INDEPENDENT", "client, payments, EXCLUSIVE", "client, '', EXCLUSIVE"})
    void classifiesInitProducerIdByItsTransactionalId(String clientId, String transactionalId, RequestKind expected) {
        for (short version : ApiKeys.INIT_PRODUCER_ID.allVersions()) {
            var data = new InitProducerIdRequestData().setTransactionalId(null).setTransactionTimeoutMs(1);
            InitProducerIdRequest request = new InitProducerIdRequest.Builder(data).build(version);
            data.setTransactionalId(transactionalId);
            ByteBuf frame = Unpooled.wrappedBuffer(
                    request.serializeWithHeader(new RequestHeader(ApiKeys.INIT_PRODUCER_ID, version, clientId, 1)));

            assertThat(RequestKind.classifyRequest(frame, 0, frame.readableBytes()))
                    .isEqualTo(expected);
            for (int sizeBytes = Short.BYTES; sizeBytes < frame.readableBytes(); sizeBytes++) {
                assertThat(RequestKind.classifyRequest(frame.slice(0, sizeBytes), 0, sizeBytes))
                        .isIn(expected, RequestKind.EXCLUSIVE);
            }
        }
    }
}
