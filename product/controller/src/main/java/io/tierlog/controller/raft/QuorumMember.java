package io.tierlog.controller.raft;

import io.tierlog.common.Endpoint;
import org.apache.ratis.protocol.RaftPeer;

/**
 * One voter of the controller quorum.
 *
 * @param peerId identifies one data directory of the controller: {@code <nodeId>-<suffix>}
 * @param raftAddress the Raft port, which is one above the port in {@code controllers}
 */
public record QuorumMember(String peerId, Endpoint raftAddress) {
    /** Returns the Raft address of the controller whose entry in {@code controllers} is {@code address}. */
    public static Endpoint toRaftAddress(Endpoint address) {
        return new Endpoint(address.host(), address.port() + 1);
    }

    static String formatPeerId(int nodeId, String suffix) {
        return nodeId + "-" + suffix;
    }

    static QuorumMember fromRaftPeer(RaftPeer peer) {
        String address = peer.getAddress();
        int separatorIndex = address.lastIndexOf(':');
        return new QuorumMember(
                peer.getId().toString(),
                new Endpoint(
                        address.substring(0, separatorIndex), Integer.parseInt(address.substring(separatorIndex + 1))));
    }

    public int getNodeId() {
        return Integer.parseInt(peerId.substring(0, peerId.indexOf('-')));
    }

    RaftPeer toRaftPeer() {
        return RaftPeer.newBuilder()
                .setId(peerId)
                .setAddress(raftAddress.host() + ":" + raftAddress.port())
                .build();
    }
}
