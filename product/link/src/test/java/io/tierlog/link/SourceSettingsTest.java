package io.tierlog.link;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tierlog.common.RequestException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import org.apache.kafka.clients.admin.AdminClientConfig;
import org.apache.kafka.common.security.ssl.DefaultSslEngineFactory;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SourceSettingsTest {
    private static final String SECRET = "hunter2";

    @ParameterizedTest
    @ValueSource(
            strings = {
                "org.apache.kafka.common.security.plain.PlainLoginModule required username=\"a\" password \"hunter2\";",
                "org.apache.kafka.common.security.plain.PlainLoginModule required username=\"a\" password=\"x\"hunter2\";",
                "hunter2",
                "com.sun.security.auth.module.JndiLoginModule required password=\"hunter2\";"
            })
    void refusesALoginWithoutQuotingIt(String login) {
        assertThatThrownBy(() -> SourceSettings.validateSettings(
                        Map.of("security.protocol", "SASL_SSL", "sasl.mechanism", "PLAIN", "sasl.jaas.config", login)))
                .hasMessageContaining("sasl.jaas.config")
                .message()
                .doesNotContain(SECRET);
    }

    @ParameterizedTest
    @ValueSource(strings = {" SASL_SSL", "\tsasl_plaintext", "\0SASL_SSL"})
    void validatesTheLoginOfAProtocolThatKafkaTrims(String protocol) {
        assertThatThrownBy(() -> SourceSettings.validateSettings(
                        Map.of("security.protocol", protocol, "sasl.mechanism", "PLAIN", "sasl.jaas.config", SECRET)))
                .hasMessageContaining("sasl.jaas.config");
    }

    @ParameterizedTest
    @ValueSource(strings = {"ssl.truststore.location", "sasl.login.callback.handler.class", "config.providers", SECRET})
    void refusesASettingThatMakesABrokerLoadAFileOrAClass(String name) {
        assertThatThrownBy(() -> SourceSettings.validateSettings(Map.of(name, "value")))
                .isInstanceOf(RequestException.class)
                .message()
                .doesNotContain(SECRET);
    }

    @Test
    void convertsKeyStoresIntoSettingsThatKafkaLoads(@TempDir Path directory) throws Exception {
        String file = directory.resolve("store.p12").toString();
        Process keytool = new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "keytool")
                                .toString(),
                        "-genkeypair",
                        "-keyalg",
                        "EC",
                        "-dname",
                        "CN=link",
                        "-keystore",
                        file,
                        "-storepass",
                        SECRET)
                .start();
        assertThat(keytool.waitFor()).isZero();
        Map<String, Object> settings = new HashMap<>(SourceSettings.fromProperties(Map.of(
                "security.protocol",
                "SSL",
                "ssl.truststore.location",
                file,
                "ssl.truststore.password",
                SECRET,
                "ssl.keystore.location",
                file,
                "ssl.keystore.password",
                SECRET,
                "group.id",
                "ignored")));
        assertThat(settings).doesNotContainKey("group.id").doesNotContainValue(file);
        settings.put("bootstrap.servers", "127.0.0.1:1");
        try (DefaultSslEngineFactory factory = new DefaultSslEngineFactory()) {
            factory.configure(new AdminClientConfig(settings).values());
            assertThat(factory.keystore().size()).isOne();
            assertThat(factory.truststore().size()).isOne();
        }
    }
}
