package io.tierlog.runtime.system;

import io.tierlog.runtime.security.NodeSecurity;
import java.util.Arrays;

/** How the connections between nodes are protected. The handshake's magic number names the mode. */
enum PeerMode {
    UNAUTHENTICATED(0x544C4E50, "no cluster.secret.file"),
    AUTHENTICATED(0x544C4E41, "cluster.secret.file without TLS between nodes"),
    ENCRYPTED(0x544C4E53, "cluster.secret.file and TLS between nodes");

    final int magic;
    final String description;

    PeerMode(int magic, String description) {
        this.magic = magic;
        this.description = description;
    }

    static PeerMode selectMode(NodeSecurity security) {
        if (security.secret() == null) {
            return UNAUTHENTICATED;
        }
        return security.findPeerIdentity() == null ? AUTHENTICATED : ENCRYPTED;
    }

    /** Explains why a node in this mode refuses {@code peerMagic}. */
    String describeMismatch(int peerMagic) {
        return Arrays.stream(values())
                .filter(mode -> mode.magic == peerMagic)
                .findAny()
                .map(mode -> "it has %s, but this node has %s".formatted(mode.description, description))
                .orElse("magic=0x%08x is not that of a Tierlog node; this port does not serve Kafka clients"
                        .formatted(peerMagic));
    }
}
