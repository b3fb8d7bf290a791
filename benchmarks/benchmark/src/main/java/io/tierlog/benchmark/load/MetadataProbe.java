package io.tierlog.benchmark.load;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.UnpooledByteBufAllocator;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.ByteBuffer;
import org.apache.kafka.common.message.MetadataRequestData;
import org.apache.kafka.common.message.MetadataResponseData;

/** Asks one given broker for a topic's metadata. The stock clients choose the broker themselves, and hide leader epochs. */
public final class MetadataProbe {
    private static final int METADATA_TIMEOUT_MS = 1000;

    private MetadataProbe() {}

    public static MetadataResponseData fetchMetadata(InetSocketAddress address, String topic, FleetSecurity security)
            throws IOException {
        MetadataRequestData request = FleetProtocol.createMetadataRequest(topic);
        try (Socket socket = new Socket()) {
            socket.connect(address, METADATA_TIMEOUT_MS);
            socket.setSoTimeout(METADATA_TIMEOUT_MS);
            Socket secured = security.secureSocket(socket, address);
            ByteBufAllocator allocator = UnpooledByteBufAllocator.DEFAULT;
            FleetLogin login = security.createLogin();
            if (login != null) {
                for (ByteBuf frame = login.createFirstRequest(allocator); frame != null; ) {
                    frame = login.createNextRequest(allocator, exchangeFrames(secured, frame));
                }
            }
            return FleetProtocol.decodeResponse(
                    exchangeFrames(
                            secured,
                            FleetProtocol.encodeRequest(allocator, request, FleetProtocol.METADATA_VERSION, 0)),
                    new MetadataResponseData(),
                    FleetProtocol.METADATA_VERSION,
                    0);
        }
    }

    private static ByteBuffer exchangeFrames(Socket socket, ByteBuf frame) throws IOException {
        try {
            frame.readBytes(socket.getOutputStream(), frame.readableBytes());
        } finally {
            frame.release();
        }
        DataInputStream input = new DataInputStream(socket.getInputStream());
        int size = input.readInt();
        if (size < 0 || size > FleetProtocol.MAX_RESPONSE_BYTES) {
            throw new IOException(
                    "Response size=%d is outside [0, %d]".formatted(size, FleetProtocol.MAX_RESPONSE_BYTES));
        }
        byte[] response = new byte[size];
        input.readFully(response);
        return ByteBuffer.wrap(response);
    }
}
