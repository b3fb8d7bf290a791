package io.tierlog.link;

import com.google.re2j.Pattern;
import io.tierlog.common.RequestException;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.Certificate;
import java.util.Base64;
import java.util.Collections;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import org.apache.kafka.clients.admin.AdminClientConfig;
import org.apache.kafka.clients.consumer.ConsumerConfig;
import org.apache.kafka.clients.producer.ProducerConfig;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/**
 * The security settings of the connections to a source. Brokers accept only those that name no file, class or URL, and no message
 * quotes a value.
 */
public final class SourceSettings {
    private static final Set<String> ACCEPTED_NAMES = Set.of(
            "security.protocol",
            "sasl.mechanism",
            "sasl.jaas.config",
            "ssl.protocol",
            "ssl.enabled.protocols",
            "ssl.cipher.suites",
            "ssl.endpoint.identification.algorithm",
            "ssl.truststore.type",
            "ssl.truststore.certificates",
            "ssl.keystore.type",
            "ssl.keystore.key",
            "ssl.keystore.certificate.chain",
            "ssl.key.password");
    private static final Set<String> MECHANISMS = Set.of("PLAIN", "SCRAM-SHA-256", "SCRAM-SHA-512");
    /** Kafka's parser quotes the tokens that it does not expect, so it gets only valid text. */
    private static final Pattern LOGIN_PATTERN = Pattern.compile(
            "\\s*org\\.apache\\.kafka\\.common\\.security\\.(plain\\.Plain|scram\\.Scram)LoginModule\\s+required"
                    + "(\\s+[a-z]+\\s*=\\s*(\"([^\"\\\\\\r\\n]|\\\\.)*\"|'([^'\\\\\\r\\n]|\\\\.)*'|[a-zA-Z][\\w$-]*))+\\s*;\\s*");

    private SourceSettings() {}

    /** Returns the security settings of a client's properties, with the contents of their key stores. Its other settings are ignored. */
    public static SortedMap<String, String> fromProperties(Map<String, String> properties) throws IOException {
        SortedMap<String, String> settings = new TreeMap<>(properties);
        try {
            inlineTrustStore(settings);
            inlineKeyStore(settings);
        } catch (GeneralSecurityException e) {
            throw new IOException("Cannot read a key store of the source's settings: " + e.getMessage(), e);
        }
        settings.keySet().removeIf(name -> isKafkaSetting(name) && !name.matches("(security|sasl|ssl)\\..*"));
        validateSettings(settings);
        return settings;
    }

    /** Throws a {@link RequestException} unless a broker may use {@code settings}. */
    static void validateSettings(Map<String, String> settings) {
        settings.forEach((name, value) -> {
            if (!ACCEPTED_NAMES.contains(name) || value == null) {
                // An unknown name may be the second line of a secret.
                throw createRefusal(
                        isKafkaSetting(name)
                                ? "A link does not support the setting " + name
                                : "The source's settings have a key that Kafka clients do not know");
            }
        });
        // Kafka's client trims the value with the same method.
        if (settings.getOrDefault("security.protocol", "")
                .trim()
                .toUpperCase(Locale.ROOT)
                .startsWith("SASL")) {
            if (!MECHANISMS.contains(settings.getOrDefault("sasl.mechanism", ""))) {
                throw createRefusal("The source's sasl.mechanism must be PLAIN, SCRAM-SHA-256 or SCRAM-SHA-512");
            }
            if (!LOGIN_PATTERN.matches(settings.getOrDefault("sasl.jaas.config", ""))) {
                throw createRefusal(
                        "The source's sasl.jaas.config must have the form: CLASS required username=\"NAME\" password=\"PASSWORD\"; with the full name of Kafka's PlainLoginModule or ScramLoginModule");
            }
        }
    }

    private static boolean isKafkaSetting(String name) {
        return ConsumerConfig.configNames().contains(name)
                || ProducerConfig.configNames().contains(name)
                || AdminClientConfig.configNames().contains(name);
    }

    private static void inlineTrustStore(Map<String, String> settings) throws IOException, GeneralSecurityException {
        String location = settings.remove("ssl.truststore.location");
        String password = settings.remove("ssl.truststore.password");
        if (location == null) {
            return;
        }
        if ("PEM".equalsIgnoreCase(settings.put("ssl.truststore.type", "PEM"))) {
            settings.put("ssl.truststore.certificates", Files.readString(Path.of(location)));
            return;
        }
        KeyStore store = loadKeyStore(location, password);
        StringBuilder certificates = new StringBuilder();
        for (String alias : Collections.list(store.aliases())) {
            certificates.append(
                    formatPem("CERTIFICATE", store.getCertificate(alias).getEncoded()));
        }
        settings.put("ssl.truststore.certificates", certificates.toString());
    }

    private static void inlineKeyStore(Map<String, String> settings) throws IOException, GeneralSecurityException {
        String location = settings.remove("ssl.keystore.location");
        String password = settings.remove("ssl.keystore.password");
        if (location == null) {
            return;
        }
        if ("PEM".equalsIgnoreCase(settings.put("ssl.keystore.type", "PEM"))) {
            // Kafka selects the entries of the right type from each value.
            String content = Files.readString(Path.of(location));
            settings.put("ssl.keystore.key", content);
            settings.put("ssl.keystore.certificate.chain", content);
            return;
        }
        KeyStore store = loadKeyStore(location, password);
        String keyPassword = Objects.requireNonNullElse(
                settings.remove("ssl.key.password"), Objects.requireNonNullElse(password, ""));
        for (String alias : Collections.list(store.aliases())) {
            if (store.entryInstanceOf(alias, KeyStore.PrivateKeyEntry.class)) {
                StringBuilder chain = new StringBuilder();
                for (Certificate certificate : store.getCertificateChain(alias)) {
                    chain.append(formatPem("CERTIFICATE", certificate.getEncoded()));
                }
                settings.put("ssl.keystore.certificate.chain", chain.toString());
                settings.put(
                        "ssl.keystore.key",
                        formatPem(
                                "PRIVATE KEY",
                                store.getKey(alias, keyPassword.toCharArray()).getEncoded()));
                return;
            }
        }
        throw new IOException("ssl.keystore.location=%s has no private key".formatted(location));
    }

    private static KeyStore loadKeyStore(String location, @Nullable String password)
            throws IOException, GeneralSecurityException {
        if (!Files.isRegularFile(Path.of(location))) {
            throw new NoSuchFileException(location);
        }
        return KeyStore.getInstance(new File(location), password == null ? null : password.toCharArray());
    }

    private static String formatPem(String label, byte[] content) {
        return "-----BEGIN %1$s-----\n%2$s\n-----END %1$s-----\n"
                .formatted(label, Base64.getMimeEncoder().encodeToString(content));
    }

    private static RequestException createRefusal(String message) {
        return new RequestException(Errors.INVALID_CONFIG, message);
    }
}
