package io.tierlog.server.security;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierlog.common.RequestException;
import io.tierlog.common.config.ClusterSecret;
import io.tierlog.common.io.EventLoop;
import io.tierlog.common.io.NodeEnvironment;
import io.tierlog.metadata.MetadataImage;
import io.tierlog.metadata.MetadataPosition;
import io.tierlog.metadata.MetadataRecord;
import io.tierlog.metadata.access.AccessPolicy;
import io.tierlog.metadata.access.AclEntry;
import io.tierlog.metadata.access.Permissions;
import io.tierlog.metadata.rpc.ChangeOrigin;
import io.tierlog.metadata.rpc.ControllerRequest;
import io.tierlog.server.api.RequestContext;
import io.tierlog.server.api.ShardMetadata;
import io.tierlog.simulatedio.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.acl.AclPermissionType;
import org.apache.kafka.common.message.DeleteAclsRequestData;
import org.apache.kafka.common.message.DeleteAclsResponseData;
import org.apache.kafka.common.message.DeleteAclsResponseData.DeleteAclsFilterResult;
import org.apache.kafka.common.message.DeleteAclsResponseData.DeleteAclsMatchingAcl;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.DeleteAclsRequest;
import org.apache.kafka.common.requests.RequestHeader;
import org.apache.kafka.common.resource.PatternType;
import org.apache.kafka.common.resource.ResourceType;
import org.junit.jupiter.api.Test;

/** DeleteAcls for all bindings of one principal, with a scripted controller that commits other changes during the request. */
class AclHandlersTest {
    private static final ChangeOrigin.Arrival ARRIVAL = new ChangeOrigin.Arrival(1, 1000, 0);
    private static final AclEntry EXISTING = createGrant("User:a", "existing");
    private static final AclEntry DELAYED = createGrant("User:a", "delayed");
    private static final AclEntry UNRELATED = createGrant("User:b", "delayed");

    private final Simulation simulation = new Simulation(1);
    private final List<List<AclEntry>> removals = new ArrayList<>();
    private MetadataImage image = MetadataImage.EMPTY;

    /** Receives the index of each removal before the controller decides it, and may throw its rejection. */
    private Consumer<Integer> beforeRemoval = _ -> {};

    private Runnable afterRemoval = () -> {};

    @Test
    void removesAGrantThatIsCommittedAfterTheFilterWasResolved() {
        commitChange(List.of(EXISTING), List.of());
        beforeRemoval = index -> commitChange(index == 0 ? List.of(DELAYED, UNRELATED) : List.of(), List.of());

        DeleteAclsFilterResult result = deleteBindings();

        assertThat(result.errorCode()).isZero();
        assertThat(image.accessControl().acls()).containsExactly(UNRELATED);
        assertThat(result.matchingAcls())
                .extracting(DeleteAclsMatchingAcl::resourceName)
                .containsExactly("existing", "delayed");
    }

    @Test
    void failsIfTheControllerRefusesToRemoveThatGrant() {
        beforeRemoval = index -> {
            if (index > 0) {
                throw new RequestException(Errors.NOT_CONTROLLER, "The request is superseded");
            }
            commitChange(List.of(DELAYED), List.of());
        };

        assertThat(deleteBindings().errorCode()).isEqualTo(Errors.NOT_CONTROLLER.code());
    }

    @Test
    void keepsABindingThatIsCreatedAgainAfterItsRemoval() {
        commitChange(List.of(EXISTING), List.of());
        afterRemoval = () -> commitChange(List.of(EXISTING), List.of());

        assertThat(deleteBindings().errorCode()).isZero();

        assertThat(removals).containsExactly(List.of(EXISTING));
    }

    private DeleteAclsFilterResult deleteBindings() {
        NodeEnvironment environment = simulation.createNode("broker").start();
        EventLoop loop = environment.threads().createEventLoop("requests");
        AclHandlers handlers = new AclHandlers(
                new ShardMetadata(1, loop, () -> image, this::decideRequest, environment.clock()),
                new AccessPolicy(new ClusterSecret("s".repeat(32)), List.of()));
        RequestContext context = new RequestContext(
                new RequestHeader(ApiKeys.DELETE_ACLS, (short) 3, "admin", 1),
                null,
                Permissions.createUnrestricted("User:admin", "127.0.0.1"),
                loop,
                0,
                () -> {},
                ARRIVAL);
        var filter = DeleteAclsRequest.deleteAclsFilter(EXISTING.toBinding().toFilter())
                .setResourceNameFilter(null);
        CompletableFuture<DeleteAclsResponseData> response = handlers.deleteAcls(
                context,
                new DeleteAclsRequest.Builder(new DeleteAclsRequestData().setFilters(List.of(filter))).build());
        simulation.runFor(Duration.ofSeconds(1));
        assertThat(response).isCompleted();
        return response.join().filterResults().getFirst();
    }

    @SuppressWarnings("unchecked") // The result of every request of DeleteAcls is Done.
    private <R> CompletableFuture<R> decideRequest(ControllerRequest<R> request) {
        if (request instanceof ControllerRequest.Attributed<?> attributed
                && attributed.request() instanceof ControllerRequest.AlterAcls alter) {
            assertThat(attributed.arrival()).isEqualTo(ARRIVAL);
            try {
                beforeRemoval.accept(removals.size());
            } catch (RequestException rejection) {
                return CompletableFuture.failedFuture(rejection);
            }
            removals.add(alter.removedAcls());
            commitChange(List.of(), alter.removedAcls());
            afterRemoval.run();
        }
        return CompletableFuture.completedFuture((R) new ControllerRequest.Done());
    }

    private void commitChange(List<AclEntry> addedAcls, List<AclEntry> removedAcls) {
        image = image.applyEntry(
                new MetadataPosition(1, image.position().index() + 1),
                List.of(new MetadataRecord.AclsChanged(addedAcls, removedAcls)));
    }

    private static AclEntry createGrant(String principal, String topicName) {
        return new AclEntry(
                ResourceType.TOPIC,
                PatternType.LITERAL,
                topicName,
                principal,
                "*",
                AclOperation.READ,
                AclPermissionType.ALLOW);
    }
}
