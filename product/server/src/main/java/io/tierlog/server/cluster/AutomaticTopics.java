package io.tierlog.server.cluster;

import io.tierlog.common.TopicNames;
import io.tierlog.common.io.EventLoop;
import io.tierlog.metadata.TopicPolicy;
import io.tierlog.metadata.access.Permissions;
import io.tierlog.metadata.rpc.ControllerRequest;
import io.tierlog.server.api.RequestContext;
import io.tierlog.server.api.ShardMetadata;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeMap;
import org.apache.kafka.common.acl.AclOperation;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Creates the unknown topics of Metadata requests, under {@code auto.create.topics.enable}. Owned by one event loop. */
final class AutomaticTopics {
    /** Clients repeat their request while a topic is unknown, so the others are created later. */
    private static final int MAX_PENDING_COUNT = 32;

    private static final int USE_DEFAULT = -1;
    private static final Logger LOG = LoggerFactory.getLogger(AutomaticTopics.class);

    private final ShardMetadata metadata;
    private final Set<String> pendingNames = new HashSet<>();

    AutomaticTopics(ShardMetadata metadata) {
        this.metadata = metadata;
    }

    /** Starts the creation if the client may create the topic. As in Kafka, the response does not wait for it. */
    void requestTopic(RequestContext context, String name) {
        Permissions permissions = context.getPermissions();
        if (TopicNames.isValidName(name)
                && !TopicPolicy.selectPolicy(name).internal()
                && (permissions.allowsCluster(AclOperation.CREATE)
                        || permissions.allowsTopic(name, AclOperation.CREATE))
                && pendingNames.size() < MAX_PENDING_COUNT
                && pendingNames.add(name)) {
            EventLoop loop = metadata.getEventLoop();
            var creation = new ControllerRequest.CreateTopic(
                    name, USE_DEFAULT, USE_DEFAULT, List.of(), new TreeMap<>(), false);
            loop.handleCompletion(
                    metadata.callController(creation.withRequester(context.getRequester())),
                    _ -> pendingNames.remove(name),
                    failure -> {
                        LOG.info("topic={} was not created automatically: {}", name, failure.getMessage());
                        loop.schedule(Duration.ofSeconds(5), () -> pendingNames.remove(name));
                    });
        }
    }
}
