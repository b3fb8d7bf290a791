package io.tierlog.systemtests.harness;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import io.tierlog.benchmark.compare.TestAuthority;
import io.tierlog.cli.cluster.NodeName;
import io.tierlog.common.Endpoint;
import io.tierlog.common.config.SecurityConfig;
import io.tierlog.metadata.access.AccessPolicy;
import io.tierlog.runtime.security.ClientSettings;
import io.tierlog.systemtests.protocol.RawConnection;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import javax.net.ssl.SSLContext;
import org.apache.kafka.clients.admin.ScramCredentialInfo;
import org.apache.kafka.clients.admin.UserScramCredentialAlteration;
import org.apache.kafka.clients.admin.UserScramCredentialUpsertion;
import org.apache.kafka.common.acl.AccessControlEntry;
import org.apache.kafka.common.acl.AclBinding;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.acl.AclPermissionType;
import org.apache.kafka.common.message.SaslAuthenticateRequestData;
import org.apache.kafka.common.message.SaslAuthenticateResponseData;
import org.apache.kafka.common.message.SaslHandshakeRequestData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.resource.PatternType;
import org.apache.kafka.common.resource.ResourcePattern;
import org.apache.kafka.common.resource.ResourceType;

/** A running {@link TestCluster} with authentication and TLS on every port. {@code clients} act as a super user. */
public record SecuredCluster(TestCluster cluster, TestAuthority authority, TestClients clients) {
    public static final String SECRET = "4f1c9a7be2d05863a1f7c4e9b0d2386a";
    public static final String PASSWORD = "correct-horse-battery";
    public static final String SUPER_USER_NAME = "admin";

    public static SecuredCluster start(TestCluster cluster) throws Exception {
        TestAuthority authority =
                new TestAuthority(cluster.getDirectory().getPath().resolve("certificates"));
        SecurityConfig.TlsFiles files = authority.issueCertificate("node");
        TestClients clients = cluster.setNodeSetting(
                        "cluster.secret.file",
                        authority.replaceFile("secret", SECRET).toString())
                .setNodeSetting("tls.certificate.file", files.certificateFile().toString())
                .setNodeSetting("tls.ca.file", files.caFile().toString())
                .setNodeSetting("tls.key.file", files.keyFile().toString())
                .setNodeSetting(
                        "tls.client.ca.file", authority.getAuthorityFile().toString())
                .setNodeSetting("super.users", "User:" + SUPER_USER_NAME)
                .start();
        SecuredCluster withNodeUser = new SecuredCluster(cluster, authority, clients);
        return new SecuredCluster(cluster, authority, withNodeUser.createUser(SUPER_USER_NAME));
    }

    /** Creates a user with {@link #PASSWORD}, and returns its clients. */
    public TestClients createUser(String userName) throws Exception {
        clients.getAdmin()
                .alterUserScramCredentials(AccessPolicy.MECHANISMS.stream()
                        .<UserScramCredentialAlteration>map(mechanism -> new UserScramCredentialUpsertion(
                                userName, new ScramCredentialInfo(mechanism, 4096), PASSWORD))
                        .toList())
                .all()
                .get();
        return createClients(createSettings(userName, PASSWORD));
    }

    public TestClients createClients(Map<String, String> settings) throws IOException {
        return cluster.addResource(new TestClients(cluster.getBootstrapServers(), settings));
    }

    public Map<String, String> createSettings(String userName, String password) {
        Map<String, String> settings = new HashMap<>(ClientSettings.createForUser(userName, password));
        settings.putAll(ClientSettings.createForAuthority(authority.getAuthorityFile()));
        settings.put("security.protocol", "SASL_SSL");
        return settings;
    }

    /** Allows an operation on the resources whose names start with {@code prefix}, and returns the binding. */
    public AclBinding allowOperation(String userName, AclOperation operation, ResourceType type, String prefix)
            throws Exception {
        AclBinding binding = new AclBinding(
                new ResourcePattern(
                        type, prefix, type == ResourceType.CLUSTER ? PatternType.LITERAL : PatternType.PREFIXED),
                new AccessControlEntry("User:" + userName, "*", operation, AclPermissionType.ALLOW));
        clients.getAdmin().createAcls(List.of(binding)).all().get();
        return binding;
    }

    public SSLContext createTlsContext() throws IOException {
        return ((JdkSslContext) SslContextBuilder.forClient()
                        .sslProvider(SslProvider.JDK)
                        .trustManager(authority.getAuthorityFile().toFile())
                        .build())
                .context();
    }

    /** Opens a TLS connection to broker 1. */
    public RawConnection openConnection() throws IOException {
        return openConnection(NodeName.nameBroker(1));
    }

    private RawConnection openConnection(NodeName broker) throws IOException {
        Endpoint address = cluster.getLayout().getAddress(broker);
        return new RawConnection(createTlsContext().getSocketFactory().createSocket(address.host(), address.port()));
    }

    /** Opens a connection to broker 1 on which {@code userName} is logged in. */
    public RawConnection openSession(String userName) throws IOException {
        return openSession(NodeName.nameBroker(1), userName);
    }

    public RawConnection openSession(NodeName broker, String userName) throws IOException {
        RawConnection connection = openConnection(broker);
        assertThat(logIn(connection, userName, PASSWORD)).isEqualTo(Errors.NONE);
        return connection;
    }

    /** Sends a PLAIN login, and returns its error. */
    public static Errors logIn(RawConnection connection, String userName, String password) throws IOException {
        connection.call(new SaslHandshakeRequestData().setMechanism("PLAIN"), 1);
        SaslAuthenticateResponseData response = connection.call(
                new SaslAuthenticateRequestData()
                        .setAuthBytes(("\0" + userName + "\0" + password).getBytes(StandardCharsets.UTF_8)),
                2);
        return Errors.forCode(response.errorCode());
    }
}
