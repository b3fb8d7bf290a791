package io.tierlog.server.session;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierlog.common.Metrics;
import io.tierlog.common.io.Clock;
import io.tierlog.metadata.access.AccessControl;
import io.tierlog.metadata.access.QuotaEntity;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

class ClientQuotasTest {
    private static final String DEFAULT = QuotaEntity.DEFAULT_NAME;

    private long nowNanos;
    private AccessControl access = AccessControl.EMPTY;
    private final ClientQuotas quotas = new ClientQuotas(
            new Clock() {
                @Override
                public long getMonotonicNanos() {
                    return nowNanos;
                }

                @Override
                public long getWallClockMillis() {
                    return 0;
                }
            },
            new Metrics());

    @Test
    void selectsTheMostSpecificQuota() {
        List<QuotaEntity> entitiesByRisingPrecedence = List.of(
                new QuotaEntity(null, DEFAULT),
                new QuotaEntity(null, "app"),
                new QuotaEntity(DEFAULT, null),
                new QuotaEntity(DEFAULT, DEFAULT),
                new QuotaEntity(DEFAULT, "app"),
                new QuotaEntity("alice", null),
                new QuotaEntity("alice", DEFAULT),
                new QuotaEntity("alice", "app"));
        assertThat(findAccount("alice", "app")).isNull();
        double rate = 1000;
        for (QuotaEntity entity : entitiesByRisingPrecedence) {
            setQuota(entity, ++rate);
            assertThat(findAccount("alice", "app").bytesPerSecond())
                    .as("%s", entity)
                    .isEqualTo(rate);
        }
        assertThat(ClientQuotas.selectQuotas(access, "alice", "app").fetch()).isNull();
    }

    @Test
    void sharesADefaultUserQuotaAmongTheClientsOfOneUserOnly() {
        setQuota(new QuotaEntity(DEFAULT, null), 1000);
        assertThat(quotas.chargeBytes(findAccount("alice", "first"), 1000)).isZero();
        assertThat(quotas.chargeBytes(findAccount("alice", "second"), 500)).isEqualTo(500);
        assertThat(quotas.chargeBytes(findAccount("bob", "first"), 1000)).isZero();
    }

    @Test
    void limitsTheBurstToOneSecondAndTheThrottleTimeToFiveMinutes() {
        setQuota(new QuotaEntity("alice", null), 1000);
        ClientQuotas.Account account = findAccount("alice", "app");
        assertThat(quotas.chargeBytes(account, 3000)).isEqualTo(2000);
        nowNanos += Duration.ofSeconds(2).toNanos();
        assertThat(quotas.chargeBytes(account, 100)).isEqualTo(100);
        nowNanos += Duration.ofHours(1).toNanos();
        assertThat(quotas.chargeBytes(account, 1100)).isEqualTo(100);
        assertThat(quotas.chargeBytes(account, Long.MAX_VALUE)).isEqualTo(300_000);
    }

    private void setQuota(QuotaEntity entity, double bytesPerSecond) {
        access = access.withQuotas(entity, new TreeMap<>(Map.of("producer_byte_rate", bytesPerSecond)));
    }

    private ClientQuotas.Account findAccount(String userName, String clientId) {
        return ClientQuotas.selectQuotas(access, userName, clientId).produce();
    }
}
