package io.tierlog.server.network;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.Channel;
import io.netty.channel.embedded.EmbeddedChannel;
import io.tierlog.common.io.Clock;
import java.time.Duration;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class PendingLoginsTest implements Clock {
    private final PendingLogins logins =
            new PendingLogins(new ListenerSecurity(null, null, 2, Duration.ofSeconds(20)), this);
    private final Channel older = new EmbeddedChannel();
    private final Channel younger = new EmbeddedChannel();
    private long nowSeconds;

    @BeforeEach
    void fillTheLimit() {
        logins.addChannel(older);
        logins.addChannel(younger);
    }

    @Test
    void refusesANewChannelWhileSlowLoginsMakeProgress() {
        for (nowSeconds = 3; nowSeconds < 10; nowSeconds += 3) {
            logins.recordProgress(older);
            logins.recordProgress(younger);

            assertThat(logins.addChannel(new EmbeddedChannel())).isFalse();
        }
        assertThat(older.isOpen() && younger.isOpen()).isTrue();
    }

    @Test
    void replacesASilentChannelBeforeAnOlderOneThatMakesProgress() {
        nowSeconds = 6;
        logins.recordProgress(older);

        assertThat(logins.addChannel(new EmbeddedChannel())).isTrue();
        assertThat(older.isOpen()).isTrue();
        assertThat(younger.isOpen()).isFalse();
    }

    @Test
    void replacesAChannelThatSendsForHalfOfTheTimeoutWithoutLoggingIn() {
        nowSeconds = 11;
        logins.recordProgress(younger);
        logins.recordProgress(older);

        assertThat(logins.addChannel(new EmbeddedChannel())).isTrue();
        assertThat(older.isOpen()).isFalse();
    }

    @Override
    public long getMonotonicNanos() {
        return Duration.ofSeconds(nowSeconds).toNanos();
    }

    @Override
    public long getWallClockMillis() {
        throw new UnsupportedOperationException();
    }
}
