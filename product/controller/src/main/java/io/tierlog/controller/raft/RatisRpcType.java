package io.tierlog.controller.raft;

import org.apache.ratis.RaftConfigKeys;
import org.apache.ratis.conf.Parameters;
import org.apache.ratis.conf.RaftProperties;
import org.apache.ratis.rpc.RpcFactory;
import org.apache.ratis.rpc.RpcType;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.RaftServerRpc;
import org.apache.ratis.server.ServerFactory;

/** Plugs {@link RatisTransport} into Ratis, which instantiates this class by its name. */
public final class RatisRpcType implements RpcType {
    private static final String TRANSPORT_KEY = "tierlog.transport";

    static void installTransport(RatisTransport transport, RaftProperties properties, Parameters parameters) {
        RaftConfigKeys.Rpc.setType(properties, new RatisRpcType());
        parameters.put(TRANSPORT_KEY, transport, RatisTransport.class);
    }

    @Override
    public String name() {
        return RatisRpcType.class.getName();
    }

    @Override
    public RpcFactory newFactory(Parameters parameters) {
        return new ServerFactory() {
            @Override
            public RaftServerRpc newRaftServerRpc(RaftServer server) {
                return parameters.getNonNull(TRANSPORT_KEY, RatisTransport.class);
            }

            @Override
            public RpcType getRpcType() {
                return RatisRpcType.this;
            }
        };
    }
}
