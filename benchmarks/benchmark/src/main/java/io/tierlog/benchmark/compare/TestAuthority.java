package io.tierlog.benchmark.compare;

import io.netty.pkitesting.CertificateBuilder;
import io.netty.pkitesting.X509Bundle;
import io.tierlog.common.config.SecurityConfig;
import io.tierlog.runtime.security.PrivateFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.time.Instant;
import java.util.concurrent.Callable;
import java.util.function.UnaryOperator;

/** A certificate authority for benchmarks and tests, which writes PEM files into one directory. */
public final class TestAuthority {
    private final Path directory;
    private final X509Bundle authority;

    public TestAuthority(Path directory) throws IOException {
        this.directory = Files.createDirectories(directory);
        authority = buildBundle(createBuilder("CN=" + directory.getFileName())
                .setIsCertificateAuthority(true)
                .setKeyUsage(true, CertificateBuilder.KeyUsage.keyCertSign)::buildSelfSigned);
        Files.writeString(getAuthorityFile(), authority.getCertificatePEM());
    }

    public Path getAuthorityFile() {
        return directory.resolve("ca.pem");
    }

    /** Writes or replaces the certificate of {@code CN=name}, which is valid for loopback, and its key. */
    public SecurityConfig.TlsFiles issueCertificate(String name) throws IOException {
        return issueCertificate(name, builder -> builder.addSanDnsName("localhost"));
    }

    /** Like {@link #issueCertificate(String)}, for the loopback address and with the changes of {@code customizer}. */
    public SecurityConfig.TlsFiles issueCertificate(String name, UnaryOperator<CertificateBuilder> customizer)
            throws IOException {
        X509Bundle bundle = buildBundle(() -> customizer
                .apply(createBuilder("CN=" + name))
                .addSanIpAddress("127.0.0.1")
                .buildIssuedBy(authority));
        return new SecurityConfig.TlsFiles(
                replaceFile(name + ".pem", bundle.getCertificatePEM()),
                replaceFile(name + ".key", bundle.getPrivateKeyPEM()),
                getAuthorityFile(),
                null);
    }

    /** Writes a private file, atomically. */
    public Path replaceFile(String name, String text) throws IOException {
        Path temporaryFile = directory.resolve(name + ".tmp");
        PrivateFiles.createFile(temporaryFile, text);
        return Files.move(temporaryFile, directory.resolve(name), StandardCopyOption.ATOMIC_MOVE);
    }

    private static CertificateBuilder createBuilder(String subject) {
        return new CertificateBuilder()
                .subject(subject)
                .ecp256()
                .notBefore(Instant.now().minus(Duration.ofHours(1)))
                .notAfter(Instant.now().plus(Duration.ofDays(2)));
    }

    private static X509Bundle buildBundle(Callable<X509Bundle> builder) throws IOException {
        try {
            return builder.call();
        } catch (Exception e) {
            throw new IOException("Cannot create a certificate", e);
        }
    }
}
