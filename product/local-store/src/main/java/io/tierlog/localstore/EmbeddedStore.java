package io.tierlog.localstore;

import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.TimeoutException;
import org.gaul.s3proxy.S3Proxy;
import org.gaul.s3proxy.nio2blob.FilesystemNio2BlobStore;

/**
 * An S3 service on loopback that keeps each object in the plain file {@code directory/bucket/key}. It accepts any
 * credentials.
 */
public final class EmbeddedStore implements AutoCloseable {
    private static final long STOP_TIMEOUT_MS = 1000;

    private final S3Proxy server;

    private EmbeddedStore(S3Proxy server) {
        this.server = server;
    }

    /** Starts the service and creates {@code bucket} if it does not exist. A {@code port} of 0 selects a free port. */
    public static EmbeddedStore start(Path directory, String bucket, int port) throws IOException {
        Path root = directory.toAbsolutePath().normalize();
        Files.createDirectories(root.resolve(bucket));
        S3Proxy server = S3Proxy.builder()
                .blobStore(new SyncingBlobStore(new FilesystemNio2BlobStore(root.toString()), root))
                .endpoint(URI.create("http://127.0.0.1:" + port))
                // File I/O blocks the carrier of a virtual thread, so a few syncs would stall every request.
                .jettyVirtualThreads(false)
                .stopTimeout(STOP_TIMEOUT_MS)
                .build();
        try {
            server.start();
        } catch (Exception failure) {
            throw new IOException("Cannot start the embedded store on port=%d: %s".formatted(port, failure), failure);
        }
        return new EmbeddedStore(server);
    }

    public URI getEndpoint() {
        return URI.create("http://127.0.0.1:" + server.getPort());
    }

    @Override
    public void close() throws IOException {
        try {
            server.stop();
        } catch (TimeoutException _) {
            // Requests still in flight after STOP_TIMEOUT_MS were aborted; none of them was acknowledged.
        } catch (Exception failure) {
            throw new IOException("Cannot stop the embedded store", failure);
        }
    }
}
