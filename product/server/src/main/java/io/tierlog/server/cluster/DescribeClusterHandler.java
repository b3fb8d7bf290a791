package io.tierlog.server.cluster;

import io.tierlog.common.RequestException;
import io.tierlog.metadata.BrokerRegistration;
import io.tierlog.metadata.MetadataImage;
import io.tierlog.server.api.ApiHandler;
import io.tierlog.server.api.ImageQueries;
import io.tierlog.server.api.RequestContext;
import io.tierlog.server.api.ShardMetadata;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.clients.admin.EndpointType;
import org.apache.kafka.common.message.DescribeClusterRequestData;
import org.apache.kafka.common.message.DescribeClusterResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.DescribeClusterRequest;

/** Answers DescribeCluster. */
public final class DescribeClusterHandler implements ApiHandler<DescribeClusterRequest> {
    private final ShardMetadata metadata;

    public DescribeClusterHandler(ShardMetadata metadata) {
        this.metadata = metadata;
    }

    @Override
    public CompletableFuture<DescribeClusterResponseData> handleRequest(
            RequestContext context, DescribeClusterRequest request) {
        DescribeClusterRequestData data = request.data();
        if (data.endpointType() != EndpointType.BROKER.id()) {
            throw new RequestException(
                    data.endpointType() == EndpointType.CONTROLLER.id()
                            ? Errors.MISMATCHED_ENDPOINT_TYPE
                            : Errors.UNSUPPORTED_ENDPOINT_TYPE,
                    "This is a broker endpoint, but the request has endpointType=" + data.endpointType());
        }
        MetadataImage image = metadata.getImage();
        DescribeClusterResponseData response = new DescribeClusterResponseData()
                .setClusterId(ImageQueries.formatClusterId(image))
                .setControllerId(ImageQueries.selectControllerId(image, metadata.getBrokerId()))
                .setClusterAuthorizedOperations(
                        data.includeClusterAuthorizedOperations()
                                ? AuthorizedOperations.describeCluster(context.getPermissions())
                                : AuthorizedOperations.OMITTED);
        for (BrokerRegistration broker : image.brokers().values()) {
            boolean fenced = !ImageQueries.isListed(broker);
            if (!fenced || data.includeFencedBrokers()) {
                response.brokers()
                        .add(new DescribeClusterResponseData.DescribeClusterBroker()
                                .setBrokerId(broker.brokerId())
                                .setHost(context.selectAddress(broker).host())
                                .setPort(context.selectAddress(broker).port())
                                .setRack(broker.rack())
                                .setIsFenced(fenced));
            }
        }
        return CompletableFuture.completedFuture(response);
    }
}
