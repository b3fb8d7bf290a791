package io.tierlog.systemtests.security;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import io.tierlog.benchmark.compare.TestAuthority;
import io.tierlog.cli.cluster.PortRange;
import io.tierlog.common.Endpoint;
import io.tierlog.common.config.ProcessBudget;
import io.tierlog.common.config.SecurityConfig;
import io.tierlog.common.io.EventLoop;
import io.tierlog.common.io.NodeEnvironment;
import io.tierlog.runtime.security.NodeSecurity;
import io.tierlog.runtime.system.SystemEnvironment;
import io.tierlog.server.network.BufferRecords;
import io.tierlog.server.network.ClientConnection;
import io.tierlog.server.network.Exchange;
import io.tierlog.server.network.KafkaListener;
import io.tierlog.server.network.ListenerConfig;
import io.tierlog.server.network.ListenerSecurity;
import io.tierlog.server.network.ResponseWriter;
import io.tierlog.systemtests.harness.Conditions;
import java.io.DataInputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import javax.net.ssl.SSLSocket;
import javax.net.ssl.SSLSocketFactory;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A client listener with TLS and one shard, which answers every request with the same large buffer. */
class TlsListenerTest {
    private static final int RESPONSE_BYTES = 16 << 20;

    private final List<AutoCloseable> resources = new ArrayList<>();
    private final byte[] content = new byte[RESPONSE_BYTES];
    private NodeEnvironment environment;
    private EventLoop shardLoop;
    private ByteBuf sharedRecords;
    private SSLSocketFactory socketFactory;
    private Endpoint address;

    @BeforeEach
    void startListener(@TempDir Path directory) throws Exception {
        TestAuthority authority = new TestAuthority(directory);
        NodeSecurity security =
                NodeSecurity.load(new SecurityConfig(null, List.of(), authority.issueCertificate("node"), false, true));
        environment = addResource(SystemEnvironment.create(security)).getEnvironment();
        shardLoop = environment.threads().createEventLoop("shard");
        new Random(1).nextBytes(content);
        sharedRecords = environment.allocator().directBuffer(RESPONSE_BYTES).writeBytes(content);
        resources.add(sharedRecords::release);
        address =
                new Endpoint("127.0.0.1", addResource(PortRange.reserveRange()).getBasePort());
        addResource(KafkaListener.start(
                environment,
                ListenerConfig.createDefault(1, ProcessBudget.divideLimits(2560L << 20, 1536L << 20, 20_000, 1), true),
                ListenerSecurity.createDefault(security.tls(), null),
                address,
                null,
                List.of(new KafkaListener.Shard(shardLoop, (connection, _) -> new LargeResponse(connection))),
                List.of()));
        socketFactory = ((JdkSslContext) SslContextBuilder.forClient()
                        .sslProvider(SslProvider.JDK)
                        .trustManager(authority.getAuthorityFile().toFile())
                        .build())
                .context()
                .getSocketFactory();
    }

    @AfterEach
    void stopListener() throws Exception {
        for (AutoCloseable resource : resources.reversed()) {
            resource.close();
        }
    }

    @Test
    void completesAHandshakeWithoutTheShardAndKeepsTheRequestThatFollows() throws Exception {
        CompletableFuture<Void> shardMayRun = new CompletableFuture<>();
        shardLoop.execute(shardMayRun::join);
        DataInputStream input;
        try {
            input = sendRequest();
        } finally {
            shardMayRun.complete(null);
        }

        checkContent(input, input.readInt());
    }

    @Test
    void encryptsAResponseOnlyAsItsClientReadsIt() throws Exception {
        List<DataInputStream> inputs = new ArrayList<>();
        for (int count = 0; count < 20; count++) {
            inputs.add(sendRequest());
            assertThat(inputs.getLast().readInt()).isEqualTo(Integer.BYTES + RESPONSE_BYTES);
        }

        assertThat(environment.metrics().getValue("buffer_pool_direct_bytes")).isLessThan(3.0 * RESPONSE_BYTES);
        for (DataInputStream input : inputs) {
            checkContent(input, Integer.BYTES + RESPONSE_BYTES);
        }
    }

    private DataInputStream sendRequest() throws IOException {
        SSLSocket socket = addResource((SSLSocket) socketFactory.createSocket(address.host(), address.port()));
        socket.setSoTimeout((int) Conditions.TIMEOUT.toMillis());
        socket.startHandshake();
        socket.getOutputStream()
                .write(ByteBuffer.allocate(12).putInt(8).putShort((short) 1).array());
        return new DataInputStream(socket.getInputStream());
    }

    private void checkContent(DataInputStream input, int frameBytes) throws IOException {
        input.skipNBytes(Integer.BYTES);
        assertThat(Arrays.mismatch(input.readNBytes(frameBytes - Integer.BYTES), content))
                .isEqualTo(-1);
    }

    private <T extends AutoCloseable> T addResource(T resource) {
        resources.add(resource);
        return resource;
    }

    private final class LargeResponse extends Exchange {
        LargeResponse(ClientConnection connection) {
            super(connection);
        }

        @Override
        protected void start() {
            markComplete();
        }

        @Override
        protected void writeResponse(ResponseWriter writer) {
            writer.beginFrame(0, false);
            writer.writeRecords(new BufferRecords(sharedRecords.retainedDuplicate()));
            writer.endFrame();
        }
    }
}
