package io.tierlog.server.group;

import java.util.List;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Message;
import org.apache.kafka.common.protocol.MessageSizeAccumulator;
import org.apache.kafka.common.protocol.ObjectSerializationCache;
import org.apache.kafka.common.protocol.Readable;
import org.apache.kafka.common.protocol.Writable;
import org.apache.kafka.common.protocol.types.RawTaggedField;

/** The body of a response that a broker has encoded in the version of its request. It can only be written. */
final class EncodedResponse implements ApiMessage {
    private final ApiKeys apiKey;
    private final byte[] body;

    EncodedResponse(ApiKeys apiKey, byte[] body) {
        this.apiKey = apiKey;
        this.body = body;
    }

    @Override
    public short apiKey() {
        return apiKey.id;
    }

    @Override
    public short lowestSupportedVersion() {
        return apiKey.oldestVersion();
    }

    @Override
    public short highestSupportedVersion() {
        return apiKey.latestVersion();
    }

    @Override
    public void addSize(MessageSizeAccumulator size, ObjectSerializationCache cache, short version) {
        size.addBytes(body.length);
    }

    @Override
    public void write(Writable writable, ObjectSerializationCache cache, short version) {
        writable.writeByteArray(body);
    }

    @Override
    public void read(Readable readable, short version) {
        throw new UnsupportedOperationException("An encoded response is immutable");
    }

    @Override
    public List<RawTaggedField> unknownTaggedFields() {
        return List.of();
    }

    @Override
    public Message duplicate() {
        return this;
    }
}
