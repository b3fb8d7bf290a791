package io.tierlog.server.operator;

import io.tierlog.common.Endpoint;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.admin.AdminClientConfig;
import org.apache.kafka.common.requests.AbstractRequest;
import org.apache.kafka.common.requests.AbstractResponse;
import org.apache.kafka.common.requests.RequestHeader;

/**
 * The blocking client of the operator API. Each call uses its own connection, so the client holds no resources and is
 * thread-safe. A refusal is a {@link RequestException}; after an {@link IOException} the outcome is unknown.
 */
public final class OperatorClient {

    private static final int CORRELATION_ID = 1;
    /** For the calls that a broker makes to the source of a link. */
    private static final int LINK_TIMEOUT_MS = 120_000;

    private final AdminClientConfig config;

    /**
     * Creates a client.
     *
     * @param bootstrapServers a comma-separated list of {@code host:port}
     * @param clientProperties ordinary Kafka client properties: security settings, {@code client.id} and {@code
     *     request.timeout.ms}, to which a flush adds its own timeout
     */
    public OperatorClient(String bootstrapServers, Map<?, ?> clientProperties) {
        Map<Object, Object> properties = new HashMap<>(clientProperties);
        properties.put(AdminClientConfig.BOOTSTRAP_SERVERS_CONFIG, bootstrapServers);
        this.config = new AdminClientConfig(properties);
    }

    /** Sends {@code request} to the first bootstrap server that answers. */
    public <R> R sendRequest(OperatorRequest<R> request) throws IOException {
        return sendToFirstReachable(config.getList(AdminClientConfig.BOOTSTRAP_SERVERS_CONFIG), request);
    }

    /** Sends {@code request} to the broker at {@code address}, as {@link ClusterDescription} lists it. */
    public <R> R sendRequest(Endpoint address, OperatorRequest<R> request) throws IOException {
        return sendToFirstReachable(List.of(address.toString()), request);
    }

    /** Sends a request of the Kafka protocol once, for an error that a stock client would hide behind its retries. */
    public AbstractResponse sendKafkaRequest(Endpoint address, AbstractRequest request) throws IOException {
        RequestHeader header = new RequestHeader(
                request.apiKey(),
                request.version(),
                config.getString(AdminClientConfig.CLIENT_ID_CONFIG),
                CORRELATION_ID);
        try (BrokerConnector connector = new BrokerConnector(config, List.of(address.toString()))) {
            connector.connectToNextServer(false);
            Duration timeout = Duration.ofMillis(config.getInt(AdminClientConfig.REQUEST_TIMEOUT_MS_CONFIG));
            return AbstractResponse.parseResponse(
                    connector.exchangeFrames(request.serializeWithHeader(header), timeout), header);
        }
    }

    /** Returns the first bootstrap server that answers, for a stock client that would wait on one that hangs. */
    public String findResponsiveServer() throws IOException {
        List<String> servers = config.getList(AdminClientConfig.BOOTSTRAP_SERVERS_CONFIG);
        try (BrokerConnector connector = new BrokerConnector(config, servers)) {
            return connector.connectToNextServer(true).toString();
        }
    }

    private <R> R sendToFirstReachable(List<String> servers, OperatorRequest<R> request) throws IOException {
        // Only a request that changes nothing may be repeated.
        boolean isRepeatable = request instanceof OperatorRequest.DescribeCluster
                || request instanceof OperatorRequest.DescribePlacement
                || request instanceof OperatorRequest.DescribeRates;
        try (BrokerConnector connector = new BrokerConnector(config, servers)) {
            while (true) {
                connector.connectToNextServer(false);
                try {
                    return exchangeMessages(connector, request);
                } catch (IOException e) {
                    if (!isRepeatable) {
                        throw e;
                    }
                    connector.abandonServer(e);
                }
            }
        }
    }

    private <R> R exchangeMessages(BrokerConnector connector, OperatorRequest<R> request) throws IOException {
        ByteBuffer encoded = OperatorProtocol.encodeRequest(
                request, CORRELATION_ID, config.getString(AdminClientConfig.CLIENT_ID_CONFIG));
        Duration timeout = Duration.ofMillis(config.getInt(AdminClientConfig.REQUEST_TIMEOUT_MS_CONFIG))
                .plusMillis(
                        switch (request) {
                            case OperatorRequest.Flush flush -> flush.timeoutMs();
                            case OperatorRequest.CreateLink _,
                                    OperatorRequest.PromoteLink _,
                                    OperatorRequest.ReverseLink _ -> LINK_TIMEOUT_MS;
                            default -> 0;
                        });
        ByteBuffer response = connector.exchangeFrames(encoded, timeout);
        if (response.remaining() < Integer.BYTES + Short.BYTES || response.getInt() != CORRELATION_ID) {
            throw new IOException("The response is not an operator API response");
        }
        return OperatorProtocol.decodeResponse(request, response);
    }
}
