package io.tierlog.server.operator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tierlog.broker.ReplicaStatus;
import io.tierlog.common.PartitionId;
import io.tierlog.common.RequestException;
import io.tierlog.server.diagnosis.Slowdown;
import io.tierlog.server.lag.GroupLag;
import io.tierlog.tiering.TieringStatus;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.UUID;
import org.apache.kafka.common.message.RequestHeaderData;
import org.apache.kafka.common.protocol.ByteBufferAccessor;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class OperatorProtocolTest {
    @Test
    void decodesEachEncodedRequest() {
        for (OperatorRequest<?> request : List.of(
                new OperatorRequest.DescribeCluster(),
                new OperatorRequest.DescribeBroker(),
                new OperatorRequest.Flush(null, true, 500),
                new OperatorRequest.RecoverPartition("events", 3))) {
            ByteBuffer encoded = OperatorProtocol.encodeRequest(request, 7, "test");
            RequestHeaderData header =
                    new RequestHeaderData(new ByteBufferAccessor(encoded), OperatorProtocol.REQUEST_HEADER_VERSION);
            byte[] body = new byte[encoded.remaining()];
            encoded.get(body);
            assertThat(OperatorProtocol.decodeRequest(header.requestApiVersion(), body, _ -> {}))
                    .isEqualTo(request);
        }
    }

    @Test
    void decodesResultsAndFailures() throws IOException {
        PartitionId partitionId = new PartitionId(new UUID(1, 2), 3);
        BrokerDescription expected = new BrokerDescription(
                1,
                10,
                5,
                new TieringStatus(1, 2, 3, 0.5f, false, -1, "timeout", 4, true, List.of("key"), 0),
                List.of(new ReplicaStatus(partitionId, true, 1, 2, 3, 4, 5, 6, 7, 8, 9)),
                List.of(3),
                List.of(new GroupLag("billing", "events", 8, 9)),
                new TreeMap<>(Map.of("count", 2.0)),
                new TreeMap<>(Map.of("call_seconds", List.of(0L, 3L))),
                List.of(new Slowdown(Slowdown.Cause.FOLLOWER, 3, true, "description", "action")));
        OperatorRequest.DescribeBroker request = new OperatorRequest.DescribeBroker();
        assertThat(OperatorProtocol.decodeResponse(request, ByteBuffer.wrap(OperatorProtocol.encodeResult(expected))))
                .isEqualTo(expected);

        byte[] failure = OperatorProtocol.encodeFailure(new RequestException(Errors.REQUEST_TIMED_OUT, "timeoutMs=5"));
        assertThatThrownBy(() -> OperatorProtocol.decodeResponse(request, ByteBuffer.wrap(failure)))
                .isInstanceOfSatisfying(
                        RequestException.class, e -> assertThat(e.getError()).isEqualTo(Errors.REQUEST_TIMED_OUT))
                .hasMessage("timeoutMs=5");
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "null", "{}", "[", "{\"operation\":\"Unknown\"}"})
    void refusesInvalidBodies(String body) {
        assertThatThrownBy(() -> OperatorProtocol.decodeRequest(
                        OperatorProtocol.VERSION, body.getBytes(StandardCharsets.UTF_8), _ -> {}))
                .isInstanceOfSatisfying(
                        RequestException.class, e -> assertThat(e.getError()).isEqualTo(Errors.INVALID_REQUEST));
    }

    @Test
    void authorizesBeforeItDecodesTheFields() {
        byte[] body = "{\"operation\":\"CreateHold\", malformed".getBytes(StandardCharsets.UTF_8);
        assertThatThrownBy(() -> OperatorProtocol.decodeRequest(OperatorProtocol.VERSION, body, operation -> {
                    throw new RequestException(Errors.CLUSTER_AUTHORIZATION_FAILED, operation.getSimpleName());
                }))
                .hasMessage("CreateHold");
    }

    @Test
    void refusesNewerVersion() {
        assertThatThrownBy(() -> OperatorProtocol.decodeRequest((short) 1, new byte[0], _ -> {}))
                .hasMessageContaining("version=1");
    }
}
