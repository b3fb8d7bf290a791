package io.tierlog.server;

import io.netty.buffer.ByteBufUtil;
import java.nio.ByteBuffer;
import java.util.Objects;
import org.apache.kafka.common.errors.InvalidRequestException;
import org.apache.kafka.common.message.RequestHeaderData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ByteBufferAccessor;
import org.apache.kafka.common.requests.AbstractRequest;
import org.apache.kafka.common.requests.RequestHeader;

/**
 * Parses one request with Kafka's generated classes, and limits its entries: the elements of all arrays, and the tagged
 * fields of a struct after its first. An entry of one byte can become hundreds of bytes of heap, so the frame's size is no bound of the work.
 */
final class RequestReader extends ByteBufferAccessor {
    /** Every partition of a cluster fits, also with a topic for each. */
    static final int MAX_ARRAY_LENGTH = 32_768;

    /** The request has more entries than the reader allows; it was thrown before they were allocated. */
    static final class EntryLimitException extends InvalidRequestException {
        private static final long serialVersionUID = 1;

        EntryLimitException(String message) {
            super(message);
        }
    }

    private final int maxEntryCount;
    private int entryCount;
    private int lastLength;

    RequestReader(ByteBuffer buffer, int maxEntryCount) {
        super(buffer);
        this.maxEntryCount = maxEntryCount;
    }

    RequestHeader readHeader() {
        int start = buffer().position();
        short headerVersion =
                ApiKeys.forId(buffer().getShort(start)).requestHeaderVersion(buffer().getShort(start + Short.BYTES));
        RequestHeaderData data = new RequestHeaderData(this, headerVersion);
        return new RequestHeader(data.setClientId(Objects.requireNonNullElse(data.clientId(), "")), headerVersion);
    }

    AbstractRequest readBody(RequestHeader header) {
        // parseRequest calls remaining() before it reads anything.
        lastLength = 0;
        return AbstractRequest.parseRequest(header.apiKey(), header.apiVersion(), this).request;
    }

    int getEntryCount() {
        return entryCount;
    }

    @Override
    public int readInt() {

        lastLength = super.readInt();
        return lastLength;
    }

    @Override
    public int readUnsignedVarint() {

        int value = super.readUnsignedVarint();
        lastLength = value - 1;
        return value;
    }

    /** The generated classes call this after they have read the length of an array or a number of tagged fields, to check it. */
    @Override
    public int remaining() {
        int length = lastLength;
        lastLength = 0;

        addEntries(Math.max(0, length));
        return super.remaining();
    }

    @Override
    public String readString(int length) {
        return requireRepeatable(super.readString(length));
    }

    /** Refuses a string that a response could not repeat, because decoding expanded its invalid bytes. */
    static String requireRepeatable(String value) {
        if (ByteBufUtil.utf8Bytes(value) > Short.MAX_VALUE) {
            throw new InvalidRequestException("A string with length=%d is not valid UTF-8".formatted(value.length()));
        }
        return value;
    }

    void addEntries(int count) {
        if (count > MAX_ARRAY_LENGTH) {
            throw new InvalidRequestException(
                    "The request has an array with length=%d; the limit is %d".formatted(count, MAX_ARRAY_LENGTH));
        }
        entryCount += count;
        if (entryCount > maxEntryCount) {
            throw new EntryLimitException("The request has more than %d entries".formatted(maxEntryCount));
        }
    }
}
