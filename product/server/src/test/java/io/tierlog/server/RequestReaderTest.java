package io.tierlog.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.ByteBuffer;
import java.util.Collections;
import java.util.List;
import org.apache.kafka.common.message.ElectLeadersRequestData;
import org.apache.kafka.common.message.ElectLeadersRequestData.TopicPartitions;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.types.RawTaggedField;
import org.apache.kafka.common.requests.RequestHeader;
import org.apache.kafka.common.requests.RequestUtils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The count relies on how Kafka's generated classes read arrays, so these tests guard an upgrade of the library. */
class RequestReaderTest {
    @ParameterizedTest
    @ValueSource(shorts = {1, 2})
    void countsElementsOfNestedArraysInFixedAndCompactEncoding(short version) {
        ElectLeadersRequestData request = createRequest(3, 10);
        assertThat(countEntries(request, version, 33)).isEqualTo(33);
        assertThatThrownBy(() -> countEntries(request, version, 32))
                .isInstanceOf(RequestReader.EntryLimitException.class);
    }

    @Test
    void countsTaggedFieldsAfterFirst() {
        ElectLeadersRequestData request = createRequest(1, 1);
        request.unknownTaggedFields()
                .addAll(List.of(new RawTaggedField(7, new byte[90]), new RawTaggedField(8, new byte[0])));
        assertThat(countEntries(request, (short) 2, 100)).isEqualTo(3);
    }

    @Test
    void limitsLengthOfEachArray() {
        assertThat(countEntries(createRequest(1, 32_768), (short) 2, 200_000)).isEqualTo(32_769);
        assertThatThrownBy(() -> countEntries(createRequest(1, 32_769), (short) 2, 200_000))
                .hasMessageContaining("length=32769");
    }

    private static ElectLeadersRequestData createRequest(int topicCount, int partitionCount) {
        ElectLeadersRequestData request = new ElectLeadersRequestData();
        for (int index = 0; index < topicCount; index++) {
            request.topicPartitions()
                    .add(new TopicPartitions()
                            .setTopic("topic-" + index)
                            .setPartitions(Collections.nCopies(partitionCount, 500)));
        }
        return request;
    }

    private static int countEntries(ElectLeadersRequestData request, short version, int maxEntryCount) {
        RequestHeader header = new RequestHeader(ApiKeys.ELECT_LEADERS, version, "client", 77);
        ByteBuffer frame = RequestUtils.serialize(header.data(), header.headerVersion(), request, version);
        RequestReader reader = new RequestReader(frame, maxEntryCount);
        assertThat(reader.readBody(reader.readHeader()).data()).isEqualTo(request);
        return reader.getEntryCount();
    }
}
