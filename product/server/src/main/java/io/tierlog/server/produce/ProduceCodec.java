package io.tierlog.server.produce;

import io.netty.buffer.ByteBuf;
import io.tierlog.common.RequestException;
import io.tierlog.common.format.IdCodec;
import io.tierlog.metadata.BrokerRegistration;
import io.tierlog.metadata.MetadataImage;
import io.tierlog.metadata.MetadataLimits;
import io.tierlog.server.api.Failures;
import io.tierlog.server.api.LeaderHint;
import io.tierlog.server.network.ResponseWriter;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.UUID;
import org.apache.kafka.common.errors.InvalidRequestException;
import org.apache.kafka.common.message.ProduceResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.protocol.Message;
import org.apache.kafka.common.protocol.ObjectSerializationCache;
import org.apache.kafka.common.utils.internals.ByteUtils;
import org.jspecify.annotations.Nullable;

/**
 * Reads Produce requests and writes their responses directly in the network buffers. The generated message classes would
 * allocate about 1.7 KB for each request, and hide where in the frame its records are.
 */
final class ProduceCodec {
    static final short FIRST_SUPPORTED_VERSION = 3;
    static final short LAST_SUPPORTED_VERSION = 13;
    static final short FIRST_ZSTD_VERSION = 7;
    static final short FIRST_IMPLICIT_ADD_VERSION = 12;

    private static final short FIRST_FLEXIBLE_VERSION = 9;
    private static final short FIRST_LEADER_HINT_VERSION = 10;
    private static final short FIRST_TOPIC_ID_VERSION = 13;
    private static final int MAX_VARINT_BITS = 35;

    /** A topic as the request names it: by {@code name} or by {@code topicId}. */
    record TopicKey(@Nullable String name, @Nullable UUID topicId) {}

    /** The fields of a request other than its partitions. */
    record Header(
            short version, int correlationId, @Nullable String transactionalId, short acks, int timeoutMs) {}

    private ProduceCodec() {}

    /** Reads everything before the topics. Versions below {@link #FIRST_SUPPORTED_VERSION} are read so that they can be refused. */
    static Header readHeader(ByteBuf frame) {
        short version = frame.skipBytes(Short.BYTES).readShort();
        if (version < 0 || version > LAST_SUPPORTED_VERSION) {
            throw new InvalidRequestException("Produce version=%d is not supported".formatted(version));
        }
        boolean flexible = version >= FIRST_FLEXIBLE_VERSION;
        int correlationId = frame.readInt();
        skipString(frame, false);
        skipTaggedFields(frame, flexible);
        int idLength = version >= FIRST_SUPPORTED_VERSION ? readStringLength(frame, flexible) : -1;
        if (idLength > Short.MAX_VALUE) {
            throw new InvalidRequestException("Produce request has a transactional id with length=" + idLength);
        }
        String transactionalId = idLength < 0 ? null : frame.readString(idLength, StandardCharsets.UTF_8);
        return new Header(version, correlationId, transactionalId, frame.readShort(), frame.readInt());
    }

    /** Returns the client id of a frame whose header {@link #readHeader} has accepted; {@code frameIndex} is where it starts. */
    static String getClientId(ByteBuf frame, int frameIndex) {
        int lengthIndex = frameIndex + 2 * Short.BYTES + Integer.BYTES;
        return frame.toString(
                lengthIndex + Short.BYTES, Math.max(0, frame.getShort(lengthIndex)), StandardCharsets.UTF_8);
    }

    /** Reads the rest of the request into one entry per partition. */
    static List<PartitionAppend> readPartitions(ByteBuf frame, short version) {
        boolean flexible = version >= FIRST_FLEXIBLE_VERSION;
        List<PartitionAppend> appends = new ArrayList<>(1);
        for (int topicCount = readArrayLength(frame, flexible); topicCount > 0; topicCount--) {
            TopicKey topic = version >= FIRST_TOPIC_ID_VERSION
                    ? new TopicKey(null, IdCodec.readId(frame))
                    : new TopicKey(frame.readString(readNameLength(frame, flexible), StandardCharsets.UTF_8), null);
            int partitionCount = readArrayLength(frame, flexible);
            if (partitionCount > MetadataLimits.BASE_PARTITION_COUNT - appends.size()) {
                throw new InvalidRequestException(
                        "Produce request has more than %d partitions".formatted(MetadataLimits.BASE_PARTITION_COUNT));
            }
            for (; partitionCount > 0; partitionCount--) {
                int index = frame.readInt();
                int recordsBytes = Math.max(0, readLength(frame, flexible));
                appends.add(new PartitionAppend(topic, index, frame.readerIndex(), recordsBytes));
                skipTaggedFields(frame.skipBytes(recordsBytes), flexible);
            }
            skipTaggedFields(frame, flexible);
        }
        skipTaggedFields(frame, flexible);
        return appends;
    }

    static void writeResponse(
            ResponseWriter writer,
            Header header,
            List<PartitionAppend> appends,
            int throttleTimeMs,
            MetadataImage image,
            boolean external) {
        short version = header.version();
        boolean flexible = version >= FIRST_FLEXIBLE_VERSION;
        writer.beginFrame(header.correlationId(), flexible);
        int topicCount = 0;
        for (int start = 0; start < appends.size(); start = findTopicEnd(appends, start)) {
            topicCount++;
        }
        writeArrayLength(writer, topicCount, flexible);
        SortedMap<Integer, BrokerRegistration> hintedLeaders = Collections.emptySortedMap();
        for (int start = 0; start < appends.size(); ) {
            int end = findTopicEnd(appends, start);
            writeTopicKey(writer, appends.get(start).getTopic(), flexible);
            writeArrayLength(writer, end - start, flexible);
            for (; start < end; start++) {
                PartitionAppend append = appends.get(start);
                LeaderHint hint = version >= FIRST_LEADER_HINT_VERSION ? append.findLeaderHint(image) : null;
                writePartition(writer, version, append, hint);
                if (hint != null) {
                    hintedLeaders = hintedLeaders.isEmpty() ? new TreeMap<>() : hintedLeaders;
                    hintedLeaders.put(hint.leader().brokerId(), hint.leader());
                }
            }
            writeEmptyTags(writer, flexible);
        }
        if (version >= 1) {
            writer.writeInt(throttleTimeMs);
        }
        if (hintedLeaders.isEmpty()) {
            writeEmptyTags(writer, flexible);
        } else {
            writeEndpoints(writer, hintedLeaders.values(), version, external);
        }
        writer.endFrame();
    }

    private static void writePartition(
            ResponseWriter writer, short version, PartitionAppend append, @Nullable LeaderHint hint) {
        boolean flexible = version >= FIRST_FLEXIBLE_VERSION;
        RequestException failure = append.getFailure();
        writer.writeInt(append.getIndex());
        writer.writeShort(
                failure == null
                        ? 0
                        : translateError(failure.getError(), version).code());
        writer.writeLong(append.getBaseOffset());
        if (version >= 2) {
            writer.writeLong(append.getLogAppendTimeMs());
        }
        if (version >= 5) {
            writer.writeLong(append.getLogStartOffset());
        }
        if (version >= 8) {
            writeArrayLength(writer, 0, flexible);
            writeString(writer, failure == null ? null : Failures.formatMessage(failure), flexible);
        }
        if (hint == null) {
            writeEmptyTags(writer, flexible);
        } else {
            Message leader = new ProduceResponseData.LeaderIdAndEpoch()
                    .setLeaderId(hint.leader().brokerId())
                    .setLeaderEpoch(hint.leaderEpoch());
            beginOnlyTag(writer, leader.size(new ObjectSerializationCache(), version));
            writer.writeMessage(leader, version);
        }
    }

    /** Replaces an error that {@code version} does not define with a retriable one that it defines. */
    private static Errors translateError(Errors error, short version) {
        if (error == Errors.UNKNOWN_TOPIC_ID && version < FIRST_TOPIC_ID_VERSION) {
            return Errors.UNKNOWN_TOPIC_OR_PARTITION;
        }
        if (error != Errors.KAFKA_STORAGE_ERROR || version >= 8) {
            return error;
        }
        // Version 4 defines the error, but kafka-python 2.0, which sends version 7, drops the batch on it.
        return version < 4 ? Errors.NOT_LEADER_OR_FOLLOWER : Errors.NOT_ENOUGH_REPLICAS;
    }

    private static void writeEndpoints(
            ResponseWriter writer, Collection<BrokerRegistration> brokers, short version, boolean external) {
        List<ProduceResponseData.NodeEndpoint> endpoints = brokers.stream()
                .map(broker -> new ProduceResponseData.NodeEndpoint()
                        .setNodeId(broker.brokerId())
                        .setHost(broker.selectClientAddress(external).host())
                        .setPort(broker.selectClientAddress(external).port())
                        .setRack(broker.rack()))
                .toList();
        beginOnlyTag(
                writer,
                ByteUtils.sizeOfUnsignedVarint(endpoints.size() + 1)
                        + endpoints.stream()
                                .mapToInt(endpoint -> endpoint.size(new ObjectSerializationCache(), version))
                                .sum());
        writeArrayLength(writer, endpoints.size(), true);
        endpoints.forEach(endpoint -> writer.writeMessage(endpoint, version));
    }

    /** Starts a tagged field section whose only field has the tag 0. */
    private static void beginOnlyTag(ResponseWriter writer, int sizeBytes) {
        writer.writeUnsignedVarint(1);
        writer.writeUnsignedVarint(0);
        writer.writeUnsignedVarint(sizeBytes);
    }

    private static int findTopicEnd(List<PartitionAppend> appends, int start) {
        TopicKey topic = appends.get(start).getTopic();
        int end = start + 1;
        while (end < appends.size() && appends.get(end).getTopic().equals(topic)) {
            end++;
        }
        return end;
    }

    private static void writeTopicKey(ResponseWriter writer, TopicKey topic, boolean flexible) {
        UUID topicId = topic.topicId();
        if (topicId == null) {
            writeString(writer, topic.name(), flexible);
        } else {
            writer.writeLong(topicId.getMostSignificantBits());
            writer.writeLong(topicId.getLeastSignificantBits());
        }
    }

    private static void writeString(ResponseWriter writer, @Nullable String value, boolean flexible) {
        byte[] encoded = value == null ? null : value.getBytes(StandardCharsets.UTF_8);
        int length = encoded == null ? -1 : encoded.length;
        if (flexible) {
            writer.writeUnsignedVarint(length + 1);
        } else {
            writer.writeShort((short) length);
        }
        if (encoded != null) {
            writer.writeByteArray(encoded);
        }
    }

    private static void writeArrayLength(ResponseWriter writer, int length, boolean flexible) {
        if (flexible) {
            writer.writeUnsignedVarint(length + 1);
        } else {
            writer.writeInt(length);
        }
    }

    private static void writeEmptyTags(ResponseWriter writer, boolean flexible) {
        if (flexible) {
            writer.writeByte((byte) 0);
        }
    }

    private static void skipString(ByteBuf frame, boolean flexible) {
        frame.skipBytes(Math.max(0, readStringLength(frame, flexible)));
    }

    private static int readNameLength(ByteBuf frame, boolean flexible) {
        int length = readStringLength(frame, flexible);
        // The response repeats the name, and decoding expands each invalid byte to three.
        if (length < 0 || length > Short.MAX_VALUE / 3) {
            throw new InvalidRequestException("Produce request has a topic name with length=" + length);
        }
        return length;
    }

    private static int readStringLength(ByteBuf frame, boolean flexible) {
        return flexible ? readUnsignedVarint(frame) - 1 : frame.readShort();
    }

    private static int readArrayLength(ByteBuf frame, boolean flexible) {
        int length = readLength(frame, flexible);
        if (length < 0 || length > MetadataLimits.BASE_PARTITION_COUNT) {
            throw new InvalidRequestException("Produce request has an array with length=" + length);
        }
        return length;
    }

    private static int readLength(ByteBuf frame, boolean flexible) {
        return flexible ? readUnsignedVarint(frame) - 1 : frame.readInt();
    }

    private static void skipTaggedFields(ByteBuf frame, boolean flexible) {
        for (int count = flexible ? readUnsignedVarint(frame) : 0; count > 0; count--) {
            readUnsignedVarint(frame);
            frame.skipBytes(readUnsignedVarint(frame));
        }
    }

    private static int readUnsignedVarint(ByteBuf frame) {
        long value = 0;
        for (int shift = 0; shift < MAX_VARINT_BITS; shift += 7) {
            byte next = frame.readByte();
            value |= (next & 0x7FL) << shift;
            if (next >= 0) {
                return Math.toIntExact(value);
            }
        }
        throw new InvalidRequestException("Produce request has a varint of more than 5 bytes");
    }
}
