package io.tierlog.server.api;

import io.tierlog.server.network.ClientConnection;
import org.apache.kafka.common.requests.RequestHeader;

/** The origin of one request. {@code connection} is used only on its shard. */
public record RequestContext(RequestHeader header, ClientConnection connection) {
    public short getVersion() {
        return header.apiVersion();
    }
}
