package io.tierlog.metadata.access;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class HostPatternTest {
    @ParameterizedTest
    @CsvSource({
        "*, 10.0.0.1, true",
        "10.0.0.1, 10.0.0.1, true",
        "10.0.0.1, 10.0.0.10, false",
        "10.0.0.0/23, 10.0.0.0, true",
        "10.0.0.0/23, 10.0.1.255, true",
        "10.0.0.0/23, 10.0.2.0, false",
        "10.0.0.0/23, 9.255.255.255, false",
        "10.0.0.77/24, 10.0.0.1, true",
        "10.0.0.1/32, 10.0.0.1, true",
        "10.0.0.1/32, 10.0.0.0, false",
        "0.0.0.0/0, 255.255.255.255, true",
        "0.0.0.0/0, 0:0:0:0:0:0:0:1, false",
        "::/0, 10.0.0.1, false",
        "::1, 0:0:0:0:0:0:0:1, true",
        "2001:DB8::/32, 2001:db8:ffff:0:0:0:0:1, true",
        "2001:db8::/32, 2001:db9:0:0:0:0:0:1, false",
        "fe80::/10, fe80:0:0:0:0:0:0:1%2, true"
    })
    void matchesAddressesOfItsRange(String pattern, String host, boolean expected) {
        assertThat(HostPattern.isValidPattern(pattern)).isTrue();
        assertThat(HostPattern.matchesHost(pattern, host)).isEqualTo(expected);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "localhost",
                "cafe",
                "10.0.0.*",
                "10.1",
                "010.0.0.1",
                "10.0.0.256",
                " 10.0.0.1",
                "10.0.0.1:9092",
                "10.0.0.0/",
                "10.0.0.0/33",
                "10.0.0.0/-1",
                "::/129",
                "::ffff:10.0.0.0/104",
                "10.0.0.1,10.0.0.2"
            })
    void refusesAmbiguousOrMalformedPattern(String pattern) {
        assertThat(HostPattern.isValidPattern(pattern)).isFalse();
        assertThat(HostPattern.matchesHost(pattern, "10.0.0.1")).isFalse();
    }
}
