package io.tierlog.benchmark.load;

import java.io.BufferedInputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.message.ApiVersionsRequestData;
import org.apache.kafka.common.message.ApiVersionsResponseData;
import org.apache.kafka.common.message.CreateTopicsResponseData;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.message.InitProducerIdRequestData;
import org.apache.kafka.common.message.InitProducerIdResponseData;
import org.apache.kafka.common.message.ListOffsetsRequestData;
import org.apache.kafka.common.message.ListOffsetsResponseData;
import org.apache.kafka.common.message.MetadataRequestData;
import org.apache.kafka.common.message.MetadataResponseData;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.message.ProduceResponseData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.ByteBufferAccessor;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.requests.AbstractRequest;
import org.apache.kafka.common.requests.RequestHeader;
import org.apache.kafka.common.requests.RequestUtils;
import org.apache.kafka.common.requests.ResponseHeader;

/** Two brokers on loopback that share one topic in memory, with faults for the generator to handle or detect. */
final class FakeCluster implements AutoCloseable {
    static final String TOPIC = "events";
    private static final String HOST = "127.0.0.1";
    private static final Uuid TOPIC_ID = new Uuid(7, 7);
    private static final Map<ApiKeys, Integer> MAX_VERSIONS = Map.of(
            ApiKeys.API_VERSIONS,
            4,
            ApiKeys.METADATA,
            12,
            ApiKeys.CREATE_TOPICS,
            7,
            ApiKeys.LIST_OFFSETS,
            9,
            ApiKeys.INIT_PRODUCER_ID,
            5,
            ApiKeys.PRODUCE,
            13,
            ApiKeys.FETCH,
            12);

    enum ProduceFault {
        /** Appends the batch, and closes the connection without a response. */
        DISCONNECT,
        NOT_ENOUGH_REPLICAS,
        WRONG_OFFSET
    }

    final Queue<ProduceFault> produceFaults = new ConcurrentLinkedQueue<>();
    /** While false, only the hints in Produce responses tell clients about a new leader. */
    volatile boolean metadataCurrent = true;

    private final List<FakePartition> partitions;
    private final List<ServerSocket> listeners = new ArrayList<>();
    private final ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();
    final AtomicLong nextProducerId = new AtomicLong();
    final AtomicLong maxBatchRecordCount = new AtomicLong();
    private volatile int leaderEpoch;

    FakeCluster(int partitionCount) throws IOException {
        partitions = Stream.generate(FakePartition::new).limit(partitionCount).toList();
        for (int index = 0; index < 2; index++) {
            int brokerId = index;
            ServerSocket listener = new ServerSocket(0, 4096, InetAddress.getLoopbackAddress());
            listeners.add(listener);
            threads.submit(() -> {
                while (true) {
                    Socket socket = listener.accept();
                    threads.submit(() -> serveConnection(brokerId, socket));
                }
            });
        }
    }

    String getBootstrapServers() {
        return HOST + ":" + getPort(0);
    }

    /** Moves each partition's leadership to the other broker. */
    synchronized void moveLeaders() {
        leaderEpoch = leaderEpoch + 1;
    }

    @Override
    public void close() throws IOException {
        threads.shutdownNow();
        for (ServerSocket listener : listeners) {
            listener.close();
        }
    }

    private Void serveConnection(int brokerId, Socket socket) throws IOException, InterruptedException {
        try (socket) {
            socket.setTcpNoDelay(true);
            DataInputStream input = new DataInputStream(new BufferedInputStream(socket.getInputStream()));
            OutputStream output = socket.getOutputStream();
            while (true) {
                byte[] bytes = new byte[input.readInt()];
                input.readFully(bytes);
                ByteBuffer frame = ByteBuffer.wrap(bytes);
                RequestHeader header = RequestHeader.parse(frame);
                ApiMessage response = handleRequest(
                        brokerId,
                        AbstractRequest.parseRequest(
                                        header.apiKey(), header.apiVersion(), new ByteBufferAccessor(frame))
                                .request
                                .data());
                ResponseHeader responseHeader = header.toResponseHeader();
                ByteBuffer body = RequestUtils.serialize(
                        responseHeader.data(), responseHeader.headerVersion(), response, header.apiVersion());
                output.write(ByteBuffer.allocate(Integer.BYTES + body.remaining())
                        .putInt(body.remaining())
                        .put(body)
                        .array());
            }
        }
    }

    private ApiMessage handleRequest(int brokerId, ApiMessage request) throws IOException, InterruptedException {
        return switch (request) {
            case ProduceRequestData produce -> handleProduce(brokerId, produce);
            case FetchRequestData fetch -> handleFetch(fetch);
            case MetadataRequestData _ -> createMetadata();
            case ListOffsetsRequestData listOffsets -> handleListOffsets(listOffsets);
            case InitProducerIdRequestData _ ->
                new InitProducerIdResponseData().setProducerId(nextProducerId.incrementAndGet());
            case ApiVersionsRequestData _ -> {
                ApiVersionsResponseData response = new ApiVersionsResponseData();
                MAX_VERSIONS.forEach((key, version) -> response.apiKeys()
                        .add(new ApiVersionsResponseData.ApiVersion()
                                .setApiKey(key.id)
                                .setMaxVersion(version.shortValue())));
                yield response;
            }
            default -> {
                CreateTopicsResponseData response = new CreateTopicsResponseData();
                response.topics()
                        .add(new CreateTopicsResponseData.CreatableTopicResult()
                                .setName(TOPIC)
                                .setErrorCode(Errors.TOPIC_ALREADY_EXISTS.code()));
                yield response;
            }
        };
    }

    private MetadataResponseData createMetadata() {
        int epoch = metadataCurrent ? leaderEpoch : 0;
        MetadataResponseData response =
                new MetadataResponseData().setControllerId(0).setClusterId("fake");
        IntStream.range(0, 2)
                .forEach(id -> response.brokers()
                        .add(new MetadataResponseData.MetadataResponseBroker()
                                .setNodeId(id)
                                .setHost(HOST)
                                .setPort(getPort(id))));
        response.topics()
                .add(new MetadataResponseData.MetadataResponseTopic()
                        .setName(TOPIC)
                        .setTopicId(TOPIC_ID)
                        .setPartitions(IntStream.range(0, partitions.size())
                                .mapToObj(index -> new MetadataResponseData.MetadataResponsePartition()
                                        .setPartitionIndex(index)
                                        .setLeaderId((index + epoch) % 2)
                                        .setReplicaNodes(List.of(index % 2))
                                        .setLeaderEpoch(epoch))
                                .toList()));
        return response;
    }

    private ProduceResponseData handleProduce(int brokerId, ProduceRequestData request) throws IOException {
        ProduceResponseData response = new ProduceResponseData();
        ProduceResponseData.TopicProduceResponse topic =
                new ProduceResponseData.TopicProduceResponse().setName(TOPIC).setTopicId(TOPIC_ID);
        response.responses().add(topic);
        int epoch = leaderEpoch;
        for (ProduceRequestData.PartitionProduceData data :
                request.topicData().iterator().next().partitionData()) {
            ProduceResponseData.PartitionProduceResponse result =
                    new ProduceResponseData.PartitionProduceResponse().setIndex(data.index());
            topic.partitionResponses().add(result);
            int leaderId = (data.index() + epoch) % 2;
            if (leaderId != brokerId) {
                result.setErrorCode(Errors.NOT_LEADER_OR_FOLLOWER.code())
                        .currentLeader()
                        .setLeaderId(leaderId)
                        .setLeaderEpoch(epoch);
                if (response.nodeEndpoints().isEmpty()) {
                    response.nodeEndpoints()
                            .add(new ProduceResponseData.NodeEndpoint()
                                    .setNodeId(leaderId)
                                    .setHost(HOST)
                                    .setPort(getPort(leaderId)));
                }
                continue;
            }
            ProduceFault fault = produceFaults.poll();
            if (fault == ProduceFault.NOT_ENOUGH_REPLICAS) {
                result.setErrorCode(Errors.NOT_ENOUGH_REPLICAS.code());
                continue;
            }
            MemoryRecords records = (MemoryRecords) data.records();
            maxBatchRecordCount.accumulateAndGet(records.firstBatch().countOrNull(), Math::max);
            OptionalLong baseOffset = partitions.get(data.index()).appendBatch(records);
            if (fault == ProduceFault.DISCONNECT) {
                throw new IOException("Injected disconnect");
            }
            result.setErrorCode((baseOffset.isPresent() ? Errors.NONE : Errors.OUT_OF_ORDER_SEQUENCE_NUMBER).code())
                    .setBaseOffset(baseOffset.orElse(-1) + (fault == ProduceFault.WRONG_OFFSET ? 1 : 0));
        }
        return response;
    }

    /** Either broker serves any partition. */
    private FetchResponseData handleFetch(FetchRequestData request) throws InterruptedException {
        Thread.sleep(2);
        return new FetchResponseData()
                .setResponses(List.of(new FetchResponseData.FetchableTopicResponse()
                        .setTopic(TOPIC)
                        .setPartitions(request.topics().getFirst().partitions().stream()
                                .map(fetch -> new FetchResponseData.PartitionData()
                                        .setPartitionIndex(fetch.partition())
                                        .setHighWatermark(-1)
                                        .setRecords(partitions
                                                .get(fetch.partition())
                                                .readBatches(fetch.fetchOffset())))
                                .toList())));
    }

    private static ListOffsetsResponseData handleListOffsets(ListOffsetsRequestData request) {
        return new ListOffsetsResponseData()
                .setTopics(List.of(new ListOffsetsResponseData.ListOffsetsTopicResponse()
                        .setName(TOPIC)
                        .setPartitions(request.topics().getFirst().partitions().stream()
                                .map(partition -> new ListOffsetsResponseData.ListOffsetsPartitionResponse()
                                        .setPartitionIndex(partition.partitionIndex())
                                        .setOffset(0))
                                .toList())));
    }

    private int getPort(int brokerId) {
        return listeners.get(brokerId).getLocalPort();
    }
}
