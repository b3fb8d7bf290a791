package io.tierlog.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierlog.metadata.MetadataImage;
import java.util.List;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.message.ListOffsetsRequestData.ListOffsetsPartition;
import org.apache.kafka.common.message.ListOffsetsRequestData.ListOffsetsTopic;
import org.apache.kafka.common.message.ListOffsetsResponseData;
import org.apache.kafka.common.message.ListOffsetsResponseData.ListOffsetsPartitionResponse;
import org.apache.kafka.common.message.ListOffsetsResponseData.ListOffsetsTopicResponse;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.ListOffsetsRequest;
import org.junit.jupiter.api.Test;

class ReaderOffsetsHandlerTest {
    @Test
    void withdrawsTheUploadedEndOfATopicThatWasDeletedDuringTheRequest() {
        ListOffsetsRequest request = ListOffsetsRequest.Builder.forConsumer(false, IsolationLevel.READ_UNCOMMITTED)
                .setTargetTimes(List.of(new ListOffsetsTopic()
                        .setName("events")
                        .setPartitions(
                                List.of(new ListOffsetsPartition().setTimestamp(ListOffsetsRequest.LATEST_TIMESTAMP)))))
                .build();
        ListOffsetsPartitionResponse result = new ListOffsetsPartitionResponse().setOffset(2000);
        ListOffsetsResponseData response = new ListOffsetsResponseData()
                .setTopics(
                        List.of(new ListOffsetsTopicResponse().setName("events").setPartitions(List.of(result))));

        assertThat(ReaderOffsetsHandler.listQueries(MetadataImage.EMPTY, request, response))
                .isEmpty();

        assertThat(result.errorCode()).isEqualTo(Errors.UNKNOWN_TOPIC_OR_PARTITION.code());
        assertThat(result.offset()).isEqualTo(-1);
    }
}
