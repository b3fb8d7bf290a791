package io.tierlog.benchmark.compare;

import io.tierlog.common.config.ClusterSecret;
import io.tierlog.runtime.security.PrivateFiles;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.UUID;

/** A local cluster with its embedded store, default settings and authentication without TLS. Closing it deletes its data. */
public final class LocalCluster implements AutoCloseable {
    private final Workspace workspace;
    private final String secret = UUID.randomUUID().toString();

    private LocalCluster(Workspace workspace) {
        this.workspace = workspace;
    }

    /** Starts a cluster with the {@code tierlog} script {@code launcher}. The logs stay in {@code directory}. */
    public static LocalCluster start(Path launcher, Path directory, Duration deletionDelay)
            throws IOException, InterruptedException {
        LocalCluster cluster = new LocalCluster(new Workspace(directory, directory, directory));
        try {
            Path secretFile = cluster.workspace.dataDirectory.resolve("secret");
            PrivateFiles.createFile(secretFile, cluster.secret);
            TierlogCluster.startWithEmbeddedStore(
                    cluster.workspace,
                    launcher,
                    List.of(
                            "--set",
                            "cluster.secret.file=" + secretFile,
                            "--set",
                            "deletion.delay.ms=" + deletionDelay.toMillis()));
            return cluster;
        } catch (IOException | InterruptedException | RuntimeException e) {
            cluster.close();
            throw e;
        }
    }

    /** Returns the client port of broker 1, on loopback. */
    public int getPort() {
        return workspace.basePort;
    }

    /** Returns the password of {@link ClusterSecret#NODE_USER_NAME}. */
    public String getPassword() {
        return new ClusterSecret(secret).deriveNodePassword();
    }

    @Override
    public void close() {
        workspace.close();
    }
}
