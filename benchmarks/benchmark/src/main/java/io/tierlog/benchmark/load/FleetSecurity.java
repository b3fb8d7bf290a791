package io.tierlog.benchmark.load;

import io.netty.channel.Channel;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.util.Locale;
import java.util.Map;
import javax.net.ssl.SSLException;
import javax.net.ssl.SSLSocket;
import org.apache.kafka.clients.admin.AdminClientConfig;
import org.apache.kafka.common.security.JaasContext;
import org.apache.kafka.common.security.scram.internals.ScramMechanism;
import org.jspecify.annotations.Nullable;

/** The fleet's TLS and SCRAM, from the settings of a Java client with a PEM trust store. Thread-safe. */
public final class FleetSecurity {

    private final @Nullable SslContext channelContext;
    private final @Nullable JdkSslContext socketContext;
    private final @Nullable String hostCheck;
    private final FleetLogin.@Nullable Credentials credentials;

    public FleetSecurity(Map<String, Object> clientProperties) {
        AdminClientConfig config = new AdminClientConfig(clientProperties);
        String protocol = config.getString("security.protocol").toUpperCase(Locale.ROOT);
        String algorithm = config.getString("ssl.endpoint.identification.algorithm");
        hostCheck = algorithm == null || algorithm.isEmpty() ? null : algorithm;
        channelContext =
                protocol.endsWith("SSL") ? createContext(config, SslContext.defaultClientProvider(), hostCheck) : null;
        socketContext =
                protocol.endsWith("SSL") ? (JdkSslContext) createContext(config, SslProvider.JDK, hostCheck) : null;
        credentials = protocol.startsWith("SASL") ? readCredentials(config) : null;
    }

    /** Adds TLS before, and the login after, the frame decoder that the pipeline already has. */
    void secureChannel(Channel channel, InetSocketAddress address) {
        if (channelContext != null) {
            channel.pipeline()
                    .addFirst(channelContext.newHandler(channel.alloc(), address.getHostString(), address.getPort()));
        }
        if (credentials != null) {
            channel.pipeline().addLast(new FleetLogin(credentials).createHandler());
        }
    }

    /** Returns {@code socket}, which is connected, or a TLS socket on top of it. */
    Socket secureSocket(Socket socket, InetSocketAddress address) throws IOException {
        if (socketContext == null) {
            return socket;
        }
        SSLSocket secured = (SSLSocket) socketContext
                .context()
                .getSocketFactory()
                .createSocket(socket, address.getHostString(), address.getPort(), true);
        var parameters = secured.getSSLParameters();
        parameters.setEndpointIdentificationAlgorithm(hostCheck);
        secured.setSSLParameters(parameters);
        return secured;
    }

    @Nullable
    FleetLogin createLogin() {
        return credentials == null ? null : new FleetLogin(credentials);
    }

    private static SslContext createContext(
            AdminClientConfig config, SslProvider provider, @Nullable String hostCheck) {
        String location = config.getString("ssl.truststore.location");
        if (location == null
                || !config.getString("ssl.truststore.type").equals("PEM")
                || config.getString("ssl.keystore.location") != null) {
            throw new IllegalArgumentException(
                    "With TLS, the fleet workload needs ssl.truststore.type=PEM, ssl.truststore.location and no key store");
        }
        try {
            return SslContextBuilder.forClient()
                    .sslProvider(provider)
                    .trustManager(new File(location))
                    .endpointIdentificationAlgorithm(hostCheck)
                    .build();
        } catch (SSLException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static FleetLogin.Credentials readCredentials(AdminClientConfig config) {
        ScramMechanism mechanism = ScramMechanism.forMechanismName(config.getString("sasl.mechanism"));
        if (mechanism == null) {
            throw new IllegalArgumentException(
                    "The fleet workload supports SCRAM, but not sasl.mechanism=" + config.getString("sasl.mechanism"));
        }
        Map<String, ?> options = JaasContext.loadClientContext(config.values())
                .configurationEntries()
                .getFirst()
                .getOptions();
        return new FleetLogin.Credentials(
                mechanism, String.valueOf(options.get("username")), String.valueOf(options.get("password")));
    }
}
