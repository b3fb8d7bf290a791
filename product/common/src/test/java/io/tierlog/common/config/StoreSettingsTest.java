package io.tierlog.common.config;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class StoreSettingsTest {
    @ParameterizedTest
    @CsvSource({
        "https://storage.googleapis.com, '', GCS",
        "https://storage.europe-west3.rep.googleapis.com, '', GCS",
        "https://store.example.com, '', S3",
        "https://store.example.com, GcS, GCS",
        "'', '', S3"
    })
    void selectsTheApiByTheEndpointUnlessItIsSet(String endpoint, String api, NodeConfig.StoreApi expectedApi) {
        assertThat(NodeConfig.Store.parse(Map.of("store.bucket", "logs", "store.endpoint", endpoint, "store.api", api))
                        .api())
                .isEqualTo(expectedApi);
    }

    @ParameterizedTest
    @CsvSource({
        "logs--use1-az4--x-s3, '', '', general purpose bucket",
        "logs, https://account.blob.core.windows.net, '', no S3 API",
        "logs, https://storage.googleapis.com, AES256, no store.sse"
    })
    void refusesAnUnsupportedStore(String bucket, String endpoint, String encryption, String expectedMessage) {
        assertThatThrownBy(() -> NodeConfig.Store.parse(
                        Map.of("store.bucket", bucket, "store.endpoint", endpoint, "store.sse", encryption)))
                .isInstanceOf(ConfigException.class)
                .hasMessageContaining(expectedMessage);
    }
}
