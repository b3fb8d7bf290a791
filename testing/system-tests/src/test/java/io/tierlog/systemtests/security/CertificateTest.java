package io.tierlog.systemtests.security;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import io.tierlog.cli.cluster.NodeName;
import io.tierlog.common.Endpoint;
import io.tierlog.common.config.SecurityConfig;
import io.tierlog.systemtests.harness.Conditions;
import io.tierlog.systemtests.harness.SecuredCluster;
import io.tierlog.systemtests.harness.TestCluster;
import io.tierlog.systemtests.protocol.RawConnection;
import java.io.IOException;
import java.security.cert.Certificate;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLSocket;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.common.acl.AccessControlEntry;
import org.apache.kafka.common.acl.AclBinding;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.acl.AclPermissionType;
import org.apache.kafka.common.message.MetadataRequestData;
import org.apache.kafka.common.message.MetadataResponseData;
import org.apache.kafka.common.resource.ResourceType;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CertificateTest {
    @RegisterExtension
    static final TestCluster CLUSTER = new TestCluster().setControllerCount(1).setBrokerCount(1);

    private static SecuredCluster secured;

    @BeforeAll
    static void startCluster() throws Exception {
        secured = SecuredCluster.start(CLUSTER);
    }

    @Test
    void refusesAResumedSessionOfAnExpiredCertificate() throws Exception {
        Instant expiry = Instant.now().plusSeconds(15);
        var files = secured.authority().issueCertificate("truck", builder -> builder.notAfter(expiry));
        SSLContext context = createContext(files);
        requestMetadata(context);

        Thread.sleep(Duration.between(Instant.now(), expiry.plusSeconds(1)));

        assertThatThrownBy(() -> requestMetadata(context)).isInstanceOf(IOException.class);
    }

    @Test
    void reloadsACertificateOnlyWhileItIsValid() throws Exception {
        Certificate original = fetchCertificate();
        Instant start = Instant.now().plusSeconds(8);
        secured.authority().issueCertificate("node", builder -> builder.notBefore(start));

        // Each handshake must succeed.
        while (fetchCertificate().equals(original)) {
            assertThat(Instant.now()).isBefore(start.plusSeconds(60));
            Thread.sleep(200);
        }
    }

    @Test
    void checksTheCertificateAgainstTheBootstrapIpAddress() throws Exception {
        Certificate original = fetchCertificate();
        secured.authority().issueCertificate("node", builder -> builder);
        Conditions.waitUntil(
                "the certificate without a DNS name is loaded",
                () -> !fetchCertificate().equals(original));

        CLUSTER.runCommand(
                        "user",
                        "set",
                        "--user=driver",
                        "--password-file=" + secured.authority().replaceFile("password", SecuredCluster.PASSWORD),
                        "--node-config="
                                + CLUSTER.getDirectory()
                                        .getNode(NodeName.nameBroker(1))
                                        .getConfigFile())
                .requireSuccess();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "serialNumber=A17,CN=truck-7",
                "emailAddress=fleet@example.com,CN=truck-8",
                "CN=truck-9, O=Dovetail"
            })
    void enforcesADenyForASubjectAsToolsPrintIt(String subject) throws Exception {
        String topic = "scans-" + subject.length() + subject.charAt(0);
        secured.clients().createTopic(new NewTopic(topic, 1, (short) 1));
        AclBinding allow = secured.allowOperation("*", AclOperation.DESCRIBE, ResourceType.TOPIC, topic);
        SSLContext context =
                createContext(secured.authority().issueCertificate("device", builder -> builder.subject(subject)));
        assertThat(requestMetadata(context).topics().find(topic)).isNotNull();

        var deny = new AccessControlEntry("User:" + subject, "*", AclOperation.ALL, AclPermissionType.DENY);
        secured.clients()
                .getAdmin()
                .createAcls(List.of(new AclBinding(allow.pattern(), deny)))
                .all()
                .get();

        assertThat(requestMetadata(context).topics().find(topic)).isNull();
    }

    private static SSLContext createContext(SecurityConfig.TlsFiles files) throws IOException {
        return ((JdkSslContext) SslContextBuilder.forClient()
                        .sslProvider(SslProvider.JDK)
                        .trustManager(files.caFile().toFile())
                        .keyManager(
                                files.certificateFile().toFile(),
                                files.keyFile().toFile())
                        .build())
                .context();
    }

    private static MetadataResponseData requestMetadata(SSLContext context) throws IOException {
        try (RawConnection connection = new RawConnection(openSocket(context))) {
            return connection.call(new MetadataRequestData().setTopics(null), 12);
        }
    }

    private static Certificate fetchCertificate() throws IOException {
        try (SSLSocket socket = openSocket(secured.createTlsContext())) {
            return socket.getSession().getPeerCertificates()[0];
        }
    }

    private static SSLSocket openSocket(SSLContext context) throws IOException {
        Endpoint address = CLUSTER.getLayout().getAddress(NodeName.nameBroker(1));
        return (SSLSocket) context.getSocketFactory().createSocket(address.host(), address.port());
    }
}
