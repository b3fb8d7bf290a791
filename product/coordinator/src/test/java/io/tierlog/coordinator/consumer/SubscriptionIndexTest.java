package io.tierlog.coordinator.consumer;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tierlog.common.RequestException;
import io.tierlog.coordinator.log.GroupRecord.Subscription;
import io.tierlog.coordinator.membership.StateBudget;
import java.util.List;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.Test;

class SubscriptionIndexTest {
    @Test
    void refusesTheHeartbeatsOfAStoredExpressionAboveTheLimit() {
        SubscriptionIndex index = new SubscriptionIndex(new StateBudget(1 << 20, () -> {}), _ -> {
            throw new AssertionError("The expression is within the limit");
        });

        SubscriptionIndex.Entry entry =
                index.restoreEntry(new Subscription(List.of(), "^(events|x[a-z]{1,900})", null));

        assertThatThrownBy(entry::checkResolution)
                .isInstanceOfSatisfying(
                        RequestException.class,
                        refusal -> assertThat(refusal.getError()).isEqualTo(Errors.INVALID_REQUEST))
                .hasMessageContaining("above the limit");
    }
}
