package io.tierlog.common.io;

import io.tierlog.common.format.FeatureLevels;
import org.jspecify.annotations.Nullable;

/**
 * A handshake that ended without a feature level.
 *
 * @param peerLevels null if the peer closed the connection without an answer, as the releases up to 0.2.0 do
 */
public record HandshakeFailure(@Nullable FeatureLevels peerLevels) {
    public String describeFailure(FeatureLevels ownLevels) {
        return peerLevels == null
                ? "the peer did not answer the handshake: it runs release 0.2.0 or an earlier one, or has other security settings; see docs/upgrading.md"
                : "the peer supports the feature levels %s, but this release supports %s; see docs/upgrading.md"
                        .formatted(peerLevels, ownLevels);
    }
}
