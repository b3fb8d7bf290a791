package io.tierlog.server.cluster;

import io.tierlog.common.RequestException;
import io.tierlog.server.api.ApiHandler;
import io.tierlog.server.api.ImageQueries;
import io.tierlog.server.api.RequestContext;
import io.tierlog.server.api.ShardMetadata;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.apache.kafka.common.message.ApiVersionsRequestData;
import org.apache.kafka.common.message.ApiVersionsResponseData;
import org.apache.kafka.common.message.ApiVersionsResponseData.ApiVersion;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.ApiVersionsRequest;

/** Answers ApiVersions. */
public final class ApiVersionsHandler implements ApiHandler<ApiVersionsRequest> {
    private static final String TRANSACTION_FEATURE = "transaction.version";

    /** Makes producers use KIP-890. */
    private static final short TRANSACTION_VERSION = 2;

    private final ShardMetadata metadata;
    private final Supplier<List<ApiVersion>> advertisedVersions;

    public ApiVersionsHandler(ShardMetadata metadata, Supplier<List<ApiVersion>> advertisedVersions) {
        this.metadata = metadata;
        this.advertisedVersions = advertisedVersions;
    }

    @Override
    public CompletableFuture<ApiVersionsResponseData> handleRequest(
            RequestContext context, ApiVersionsRequest request) {
        ApiVersionsRequestData data = request.data();
        if (!request.isValid()) {
            throw new RequestException(
                    Errors.INVALID_REQUEST, "Invalid client software name, version or expected broker");
        }
        context.connection().getSession().setSoftwareName(data.clientSoftwareName());
        // A client that reached another broker than its metadata names must bootstrap again.
        if (data.clusterId() != null
                && (data.nodeId() != metadata.getBrokerId()
                        || !data.clusterId().equals(ImageQueries.formatClusterId(metadata.getImage())))) {
            throw new RequestException(
                    Errors.REBOOTSTRAP_REQUIRED,
                    "This is not nodeId=%d of clusterId=%s".formatted(data.nodeId(), data.clusterId()));
        }
        return CompletableFuture.completedFuture(createResponse(Errors.NONE));
    }

    /** Returns the supported versions; an unsupported request version gets them too, in the schema of version 0. */
    public ApiVersionsResponseData createResponse(Errors error) {
        return new ApiVersionsResponseData()
                .setErrorCode(error.code())
                .setSupportedFeatures(new ApiVersionsResponseData.SupportedFeatureKeyCollection(
                        List.of(new ApiVersionsResponseData.SupportedFeatureKey()
                                .setName(TRANSACTION_FEATURE)
                                .setMinVersion(TRANSACTION_VERSION)
                                .setMaxVersion(TRANSACTION_VERSION))))
                .setFinalizedFeaturesEpoch(0)
                .setFinalizedFeatures(new ApiVersionsResponseData.FinalizedFeatureKeyCollection(
                        List.of(new ApiVersionsResponseData.FinalizedFeatureKey()
                                .setName(TRANSACTION_FEATURE)
                                .setMinVersionLevel(TRANSACTION_VERSION)
                                .setMaxVersionLevel(TRANSACTION_VERSION))))
                .setApiKeys(new ApiVersionsResponseData.ApiVersionCollection(advertisedVersions.get()));
    }
}
