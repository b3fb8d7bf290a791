package io.tierlog.server.security;

import io.tierlog.common.RequestException;
import io.tierlog.common.config.ClusterSecret;
import io.tierlog.metadata.MetadataLimits;
import io.tierlog.metadata.access.AccessControl;
import io.tierlog.metadata.access.AccessPolicy;
import io.tierlog.metadata.access.ScramCredential;
import io.tierlog.metadata.access.ScramIdentity;
import io.tierlog.metadata.rpc.ChangeOrigin;
import io.tierlog.metadata.rpc.ControllerRequest;
import io.tierlog.server.api.DurableChanges;
import io.tierlog.server.api.RequestContext;
import io.tierlog.server.api.ResponseCollector;
import io.tierlog.server.api.ShardMetadata;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.ScramMechanism;
import org.apache.kafka.common.message.AlterUserScramCredentialsRequestData;
import org.apache.kafka.common.message.AlterUserScramCredentialsResponseData;
import org.apache.kafka.common.message.DescribeUserScramCredentialsResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.AlterUserScramCredentialsRequest;
import org.apache.kafka.common.requests.DescribeUserScramCredentialsRequest;

/** Answers DescribeUserScramCredentials and AlterUserScramCredentials. */
public final class CredentialHandlers {
    private final ShardMetadata metadata;

    public CredentialHandlers(ShardMetadata metadata) {
        this.metadata = metadata;
    }

    public CompletableFuture<DescribeUserScramCredentialsResponseData> describeCredentials(
            RequestContext context, DescribeUserScramCredentialsRequest request) {
        var users = request.data().users();
        return metadata.refreshImage().thenApply(image -> {
            AccessControl access = image.accessControl();
            Stream<String> names = users == null || users.isEmpty()
                    ? access.credentials().keySet().stream().map(ScramIdentity::userName)
                    : users.stream().map(user -> user.name());
            return new DescribeUserScramCredentialsResponseData()
                    .setErrorMessage(null)
                    .setResults(names.distinct()
                            .map(name -> describeUser(access, name))
                            .toList());
        });
    }

    /** The changes of one user are applied in order, and end at the first that is refused. */
    public CompletableFuture<AlterUserScramCredentialsResponseData> alterCredentials(
            RequestContext context, AlterUserScramCredentialsRequest request) {
        Map<String, List<Supplier<ControllerRequest.AlterScramCredential>>> changesByUser = new LinkedHashMap<>();
        for (var deletion : request.data().deletions()) {
            changesByUser
                    .computeIfAbsent(deletion.name(), _ -> new ArrayList<>())
                    .add(() -> new ControllerRequest.AlterScramCredential(
                            createIdentity(deletion.name(), deletion.mechanism()), null));
        }
        for (var upsertion : request.data().upsertions()) {
            changesByUser
                    .computeIfAbsent(upsertion.name(), _ -> new ArrayList<>())
                    .add(() -> convertUpsertion(upsertion));
        }
        AlterUserScramCredentialsResponseData response = new AlterUserScramCredentialsResponseData();
        ResponseCollector collector = new ResponseCollector(metadata.getEventLoop());
        changesByUser.forEach((userName, changes) -> {
            var result = new AlterUserScramCredentialsResponseData.AlterUserScramCredentialsResult()
                    .setUser(userName)
                    .setErrorMessage(null);
            response.results().add(result);
            collector.addOperation(
                    () -> applyChanges(
                            context.getOrigin(),
                            changes.stream().map(Supplier::get).toList()),
                    (code, message) -> result.setErrorCode(code).setErrorMessage(message));
        });
        return collector.completeWith(response);
    }

    private CompletableFuture<ControllerRequest.Done> applyChanges(
            ChangeOrigin origin, List<ControllerRequest.AlterScramCredential> changes) {
        if (changes.stream()
                        .map(ControllerRequest.AlterScramCredential::identity)
                        .distinct()
                        .count()
                < changes.size()) {
            throw new RequestException(Errors.DUPLICATE_RESOURCE, "The request changes a credential more than once");
        }
        return metadata.confirmImage().thenCompose(image -> {
            CompletableFuture<ControllerRequest.Done> result =
                    CompletableFuture.completedFuture(new ControllerRequest.Done());
            for (var change : changes) {
                result = result.thenCompose(_ -> metadata.callController(change.withOrigin(origin)));
            }
            boolean revokesCredential = changes.stream()
                    .anyMatch(change -> image.accessControl().credentials().containsKey(change.identity()));
            return revokesCredential ? result.thenCompose(_ -> DurableChanges.awaitSnapshot(metadata)) : result;
        });
    }

    private static ControllerRequest.AlterScramCredential convertUpsertion(
            AlterUserScramCredentialsRequestData.ScramCredentialUpsertion upsertion) {
        ScramIdentity identity = createIdentity(upsertion.name(), upsertion.mechanism());
        if (upsertion.saltedPassword().length == 0 || upsertion.salt().length > MetadataLimits.MAX_NAME_LENGTH) {
            throw new RequestException(
                    Errors.UNACCEPTABLE_CREDENTIAL, "The salted password is empty, or the salt is too long");
        }
        return new ControllerRequest.AlterScramCredential(
                identity,
                AccessPolicy.deriveCredential(
                        identity.mechanism(), upsertion.saltedPassword(), upsertion.salt(), upsertion.iterations()));
    }

    private static ScramIdentity createIdentity(String userName, byte mechanismType) {
        ScramMechanism mechanism = ScramMechanism.fromType(mechanismType);
        if (mechanism == ScramMechanism.UNKNOWN) {
            throw new RequestException(Errors.UNSUPPORTED_SASL_MECHANISM, "Unknown SCRAM mechanism=" + mechanismType);
        }
        if (userName.equals(ClusterSecret.NODE_USER_NAME)) {
            throw new RequestException(
                    Errors.UNACCEPTABLE_CREDENTIAL, "The user name %s is reserved".formatted(userName));
        }
        return new ScramIdentity(userName, mechanism);
    }

    private static DescribeUserScramCredentialsResponseData.DescribeUserScramCredentialsResult describeUser(
            AccessControl access, String userName) {
        var result = new DescribeUserScramCredentialsResponseData.DescribeUserScramCredentialsResult()
                .setUser(userName)
                .setErrorMessage(null);
        for (ScramMechanism mechanism : AccessPolicy.MECHANISMS) {
            ScramCredential credential = access.credentials().get(new ScramIdentity(userName, mechanism));
            if (credential != null) {
                result.credentialInfos()
                        .add(new DescribeUserScramCredentialsResponseData.CredentialInfo()
                                .setMechanism(mechanism.type())
                                .setIterations(credential.iterationCount()));
            }
        }
        return result.credentialInfos().isEmpty()
                ? result.setErrorCode(Errors.RESOURCE_NOT_FOUND.code()).setErrorMessage("The user has no credential")
                : result;
    }
}
