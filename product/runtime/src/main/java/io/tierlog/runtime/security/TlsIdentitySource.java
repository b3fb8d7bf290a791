package io.tierlog.runtime.security;

import io.tierlog.common.Metrics;
import io.tierlog.common.config.ConfigException;
import io.tierlog.common.config.SecurityConfig;
import io.tierlog.common.io.EventLoop;
import io.tierlog.common.io.Threads;
import io.tierlog.common.io.Worker;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.util.Arrays;
import javax.net.ssl.SSLException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Provides the newest valid content of a node's PEM files. Open connections keep the certificate that they began with. */
public final class TlsIdentitySource {
    private static final Logger LOG = LoggerFactory.getLogger(TlsIdentitySource.class);
    private static final Duration CHECK_INTERVAL = Duration.ofSeconds(2);

    private final SecurityConfig.TlsFiles files;
    private volatile TlsIdentity identity;
    /** The content of {@link #identity}. Owned by the worker, like {@link #lastFailure}. */
    private byte[][] contents;

    private String lastFailure = "";

    /** Reads the files, or throws {@link ConfigException}. */
    public TlsIdentitySource(SecurityConfig.TlsFiles files) {
        this.files = files;
        this.contents = readContents(files);
        this.identity = parseContents(files, contents);
    }

    /** Returns the identity for a new connection. Callable from any thread. */
    public TlsIdentity getIdentity() {
        return identity;
    }

    /** Checks the files periodically until the node stops. Called during start-up. */
    public void startReloading(Threads threads, Metrics metrics) {
        metrics.registerGauge(
                "tls_certificate_expiry_timestamp_seconds",
                "When the certificate that new connections receive expires",
                () -> (double) identity.certificate().getNotAfter().toInstant().getEpochSecond());
        EventLoop loop = threads.createEventLoop("tls-timer");
        Worker worker = threads.createWorker("tls-reload", 1, Threads.Priority.LIVE);
        loop.execute(() -> scheduleReload(loop, worker));
    }

    private void scheduleReload(EventLoop loop, Worker worker) {
        loop.schedule(
                CHECK_INTERVAL,
                () -> worker.execute(() -> {
                    reloadFiles();
                    loop.execute(() -> scheduleReload(loop, worker));
                }));
    }

    private void reloadFiles() {
        try {
            byte[][] newContents = readContents(files);
            if (!Arrays.deepEquals(newContents, contents)) {
                TlsIdentity newIdentity = parseContents(files, newContents);
                if (!newIdentity.certificate().equals(identity.certificate())) {
                    requireValidity(newIdentity.certificate());
                }
                identity = newIdentity;
                contents = newContents;
                lastFailure = "";
                LOG.info(
                        "Reloaded the TLS files: serialNumber={}, notAfter={}",
                        identity.certificate().getSerialNumber().toString(16),
                        identity.certificate().getNotAfter().toInstant());
            }
        } catch (ConfigException e) {
            String failure = String.valueOf(e.getMessage());
            if (!failure.equals(lastFailure)) {
                lastFailure = failure;
                LOG.warn("Keeping the previous certificate: {}", failure);
            }
        }
    }

    private void requireValidity(X509Certificate certificate) {
        try {
            certificate.checkValidity();
        } catch (CertificateException e) {
            throw new ConfigException(
                    "tls.certificate.file=%s is outside its validity period: %s"
                            .formatted(files.certificateFile(), e.getMessage()),
                    e);
        }
    }

    private static byte[][] readContents(SecurityConfig.TlsFiles files) {
        Path clientCaFile = files.clientCaFile();
        return new byte[][] {
            readPublicFile("tls.certificate.file", files.certificateFile()),
            PrivateFiles.readFile("tls.key.file", files.keyFile()),
            clientCaFile == null ? new byte[0] : readPublicFile("tls.client.ca.file", clientCaFile)
        };
    }

    private static byte[] readPublicFile(String settingName, Path file) {
        try {
            byte[] content = Files.readAllBytes(file);
            if (content.length == 0) {
                throw new IOException("the file is empty");
            }
            return content;
        } catch (IOException e) {
            throw new ConfigException("Cannot read %s=%s: %s".formatted(settingName, file, e), e);
        }
    }

    private static TlsIdentity parseContents(SecurityConfig.TlsFiles files, byte[][] contents) {
        try {
            return TlsIdentity.create(contents[0], contents[1], contents[2]);
        } catch (SSLException | IllegalArgumentException e) {
            throw new ConfigException(
                    "Cannot use %s: %s (expected PEM certificates and an unencrypted PKCS #8 key, 'BEGIN PRIVATE KEY')"
                            .formatted(files, e.getMessage()),
                    e);
        }
    }
}
