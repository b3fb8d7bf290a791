package io.tierlog.server.security;

import io.tierlog.common.RequestException;
import io.tierlog.common.io.Clock;
import io.tierlog.common.io.Worker;
import io.tierlog.metadata.access.AccessPolicy;
import io.tierlog.server.api.RequestContext;
import io.tierlog.server.api.ShardMetadata;
import io.tierlog.server.network.ClientConnection;
import io.tierlog.server.network.Exchange;
import io.tierlog.server.network.ListenerSecurity;
import io.tierlog.server.session.ClientSession;
import io.tierlog.server.session.SaslExchange;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import org.apache.kafka.clients.admin.ScramMechanism;
import org.apache.kafka.common.message.SaslAuthenticateResponseData;
import org.apache.kafka.common.message.SaslHandshakeResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.SaslAuthenticateRequest;
import org.apache.kafka.common.requests.SaslHandshakeRequest;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Answers SaslHandshake and SaslAuthenticate. A connection has one attempt. Owned by the shard. */
public final class SaslHandlers {
    private static final Logger LOG = LoggerFactory.getLogger(SaslHandlers.class);

    /** The time for which a failed connection stays open, so that the client reads the error. */
    private static final Duration CLOSE_DELAY = Duration.ofSeconds(1);

    private static final long LOG_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);
    private static final int MAX_PENDING_PASSWORD_CHECKS = 512;

    /** An exchange whose step runs on the password worker. */
    private record SlowExchange(SaslExchange delegate) implements SaslExchange {
        @Override
        public @Nullable Step evaluateMessage(byte[] message) {
            return delegate.evaluateMessage(message);
        }
    }

    private final ShardMetadata metadata;
    private final ListenerSecurity security;
    private final Worker passwordWorker;
    private final LongAdder failedLogins;
    private final Clock clock;
    private final List<String> mechanisms = new ArrayList<>();
    private int pendingPasswordChecks;
    private long nextLogNanos;

    public SaslHandlers(
            ShardMetadata metadata,
            ListenerSecurity security,
            Worker passwordWorker,
            LongAdder failedLogins,
            Clock clock) {
        this.metadata = metadata;
        this.security = security;
        this.passwordWorker = passwordWorker;
        this.failedLogins = failedLogins;
        this.clock = clock;
        this.nextLogNanos = clock.getMonotonicNanos();
        AccessPolicy.MECHANISMS.forEach(mechanism -> mechanisms.add(mechanism.mechanismName()));
        if (security.tls() != null) {
            mechanisms.add(SaslExchange.PLAIN);
        }
    }

    public CompletableFuture<SaslHandshakeResponseData> handleHandshake(
            RequestContext context, SaslHandshakeRequest request) {
        AccessPolicy policy = security.policy();
        ClientSession session = context.connection().getSession();
        if (policy == null || !session.startLogin(request.version() == 0)) {
            throw new RequestException(Errors.ILLEGAL_SASL_STATE, "This connection accepts no SASL login");
        }
        SaslHandshakeResponseData response = new SaslHandshakeResponseData().setMechanisms(mechanisms);
        String mechanism = request.data().mechanism();
        if (!mechanisms.contains(mechanism)) {
            failLogin(context.connection(), "its mechanism is not one of " + mechanisms);
            return CompletableFuture.completedFuture(response.setErrorCode(Errors.UNSUPPORTED_SASL_MECHANISM.code()));
        }
        // Clients do not retry a failed login, so the image must contain a user or an ACL that was just created through
        // another
        // broker.
        return metadata.refreshImage().thenApply(image -> {
            session.setLoginAccess(image.accessControl());
            session.setSaslExchange(
                    mechanism.equals(SaslExchange.PLAIN)
                            ? new SlowExchange(SaslExchange.createPlain(policy, image.accessControl()))
                            : SaslExchange.createScram(
                                    policy, image.accessControl(), ScramMechanism.fromMechanismName(mechanism)));
            return response;
        });
    }

    public CompletableFuture<SaslAuthenticateResponseData> handleAuthenticate(
            RequestContext context, SaslAuthenticateRequest request) {
        return evaluateMessage(context.connection(), request.data().authBytes());
    }

    /** Returns the exchange for a frame that {@link ClientSession#expectsRawMessage} has announced. */
    public Exchange parseRawMessage(ClientConnection connection, byte[] message) {
        return new RawSaslExchange(connection, () -> evaluateMessage(connection, message));
    }

    private CompletableFuture<SaslAuthenticateResponseData> evaluateMessage(
            ClientConnection connection, byte[] message) {
        SaslExchange exchange = connection.getSession().takeSaslExchange();
        if (exchange == null) {
            throw new RequestException(Errors.ILLEGAL_SASL_STATE, "SaslAuthenticate needs a successful SaslHandshake");
        }

        if (!(exchange instanceof SlowExchange)) {
            return CompletableFuture.completedFuture(
                    applyStep(connection, exchange, exchange.evaluateMessage(message)));
        }
        if (pendingPasswordChecks >= MAX_PENDING_PASSWORD_CHECKS) {
            // Clients retry after a disconnection, but not after an error.
            connection.close();
            return CompletableFuture.completedFuture(new SaslAuthenticateResponseData());
        }
        pendingPasswordChecks++;
        CompletableFuture<SaslAuthenticateResponseData> response = new CompletableFuture<>();
        Consumer<Optional<SaslExchange.Step>> finishCheck = step -> {
            pendingPasswordChecks--;
            response.complete(applyStep(connection, exchange, step.orElse(null)));
        };
        metadata.getEventLoop()
                .handleCompletion(
                        passwordWorker.submit(() -> Optional.ofNullable(exchange.evaluateMessage(message))),
                        finishCheck,
                        _ -> finishCheck.accept(Optional.empty()));
        return response;
    }

    private SaslAuthenticateResponseData applyStep(
            ClientConnection connection, SaslExchange exchange, SaslExchange.@Nullable Step step) {
        String userName = step == null ? null : step.userName();
        if (step == null
                || (userName != null
                        && !connection
                                .getSession()
                                .isLoginCurrent(userName, metadata.getImage().accessControl()))) {
            failLogin(connection, "the user name, the password or the message is invalid");
            return new SaslAuthenticateResponseData()
                    .setErrorCode(Errors.SASL_AUTHENTICATION_FAILED.code())
                    .setErrorMessage("Authentication failed: invalid user name or password");
        }

        if (userName == null) {
            connection.getSession().setSaslExchange(exchange);
        } else {
            connection.getSession().completeLogin(userName);
            connection.markAuthenticated();
        }
        return new SaslAuthenticateResponseData().setAuthBytes(step.response()).setErrorMessage(null);
    }

    /** The log omits the user name, where people also type their password. */
    private void failLogin(ClientConnection connection, String reason) {
        failedLogins.increment();
        connection.getSession().recordFailedLogin(reason);
        metadata.getEventLoop().schedule(CLOSE_DELAY, connection::close);
        if (clock.getMonotonicNanos() - nextLogNanos >= 0) {
            nextLogNanos = clock.getMonotonicNanos() + LOG_INTERVAL_NANOS;
            LOG.warn("The login of client={} failed: {}", connection, reason);
        }
    }
}
