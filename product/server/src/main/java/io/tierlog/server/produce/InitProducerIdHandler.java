package io.tierlog.server.produce;

import io.tierlog.common.RequestException;
import io.tierlog.metadata.rpc.ControllerRequest;
import io.tierlog.metadata.rpc.ControllerRequest.ProducerIdBlock;
import io.tierlog.server.api.ApiHandler;
import io.tierlog.server.api.RequestContext;
import io.tierlog.server.api.ShardMetadata;
import java.util.ArrayDeque;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.message.InitProducerIdResponseData;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.InitProducerIdRequest;
import org.jspecify.annotations.Nullable;

/**
 * Hands out producer ids from blocks that the controller allocates. One block is requested ahead, so that producers can
 * start while the controller is unavailable.
 */
public final class InitProducerIdHandler implements ApiHandler<InitProducerIdRequest> {
    private final ShardMetadata metadata;
    private final ApiHandler<InitProducerIdRequest> transactionalHandler;
    private final ArrayDeque<CompletableFuture<InitProducerIdResponseData>> waiters = new ArrayDeque<>();
    private long nextId;
    private long endId;
    private @Nullable ProducerIdBlock spareBlock;
    private boolean allocating;

    /** {@code transactionalHandler} answers the requests that have a transactional id. */
    public InitProducerIdHandler(ShardMetadata metadata, ApiHandler<InitProducerIdRequest> transactionalHandler) {
        this.transactionalHandler = transactionalHandler;
        this.metadata = metadata;
    }

    /** Requests a block unless a spare one exists. */
    public void allocateSpareBlock() {
        if (allocating || spareBlock != null) {
            return;
        }
        allocating = true;
        metadata.callController(new ControllerRequest.AllocateProducerIds()).whenComplete((block, _) -> {
            allocating = false;
            spareBlock = block;
            if (block != null) {
                answerWaiters();
            } else {
                while (!waiters.isEmpty()) {
                    waiters.removeFirst()
                            .completeExceptionally(new RequestException(
                                    Errors.COORDINATOR_LOAD_IN_PROGRESS,
                                    "The controller has not allocated producer ids"));
                }
            }
        });
    }

    @Override
    public CompletableFuture<? extends ApiMessage> handleRequest(
            RequestContext context, InitProducerIdRequest request) {
        if (request.data().transactionalId() != null) {
            return transactionalHandler.handleRequest(context, request);
        }
        if (!context.getPermissions().allowsWritingSomeTopic()) {
            context.getPermissions().requireCluster(AclOperation.IDEMPOTENT_WRITE);
        }
        CompletableFuture<InitProducerIdResponseData> response = new CompletableFuture<>();
        waiters.addLast(response);
        answerWaiters();
        return response;
    }

    private void answerWaiters() {
        while (!waiters.isEmpty()) {
            if (nextId == endId) {
                if (spareBlock == null) {
                    break;
                }
                nextId = spareBlock.firstId();
                endId = nextId + spareBlock.count();
                spareBlock = null;
            }
            waiters.removeFirst().complete(new InitProducerIdResponseData().setProducerId(nextId++));
        }
        allocateSpareBlock();
    }
}
