package io.tierlog.coordinator.participant;

import io.netty.buffer.ByteBuf;
import io.tierlog.common.PartitionId;
import io.tierlog.common.RequestException;
import io.tierlog.common.format.CorruptDataException;
import io.tierlog.common.format.Decoder;
import io.tierlog.common.format.IdCodec;
import java.nio.charset.StandardCharsets;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.protocol.Errors;

/** The wire form of {@link TransactionRequest} and its response. Its version is that of the node transport. */
public final class TransactionCodec {
    private TransactionCodec() {}

    public static void writeRequest(ByteBuf output, TransactionRequest request) {
        IdCodec.writePartitionId(output, request.target());
        switch (request) {
            case TransactionRequest.Enlist enlist -> {
                IdCodec.writePartitionId(output.writeByte(1), enlist.participant());
                writeProducer(output, enlist.producer());
                writeString(output, enlist.write().transactionalId())
                        .writeBoolean(enlist.write().addsParticipant());
            }
            case TransactionRequest.Resolve resolve -> {
                IdCodec.writePartitionId(output.writeByte(2), resolve.participant());
                writeProducer(output, resolve.producer())
                        .writeLong(resolve.number())
                        .writeByte(resolve.cause().ordinal())
                        .writeByte(resolve.loss().ordinal());
                FirstWrite firstWrite = resolve.firstWrite();
                output.writeBoolean(firstWrite != null);
                if (firstWrite != null) {
                    writeFirstWrite(output, firstWrite);
                }
            }
            case TransactionRequest.Identify identify -> {
                IdCodec.writePartitionId(output.writeByte(5), identify.participant());
                writeFirstWrite(
                        writeProducer(output, identify.producer()).writeLong(identify.number()), identify.firstWrite());
            }
            case TransactionRequest.Complete complete -> writeOutcome(output.writeByte(3), complete.outcome());
            case TransactionRequest.Persist persist ->
                writeProducer(output.writeByte(4), persist.producer())
                        .writeLong(persist.lostEndOffset())
                        .writeBoolean(persist.survivesLostTail())
                        .writeBoolean(persist.requiresOpenTransaction());
        }
    }

    public static TransactionRequest readRequest(ByteBuf input) throws CorruptDataException {
        PartitionId target = IdCodec.readPartitionId(input);
        byte type = input.readByte();
        return switch (type) {
            case 1 ->
                new TransactionRequest.Enlist(
                        target, IdCodec.readPartitionId(input), readProducer(input), readWrite(input));
            case 2 ->
                new TransactionRequest.Resolve(
                        target,
                        IdCodec.readPartitionId(input),
                        readProducer(input),
                        input.readLong(),
                        TransactionRequest.Cause.values()[input.readByte()],
                        Loss.values()[input.readByte()],
                        input.readBoolean() ? readFirstWrite(input) : null);
            case 3 -> new TransactionRequest.Complete(target, readOutcome(input));
            case 4 ->
                new TransactionRequest.Persist(
                        target, readProducer(input), input.readLong(), input.readBoolean(), input.readBoolean());
            case 5 ->
                new TransactionRequest.Identify(
                        target,
                        IdCodec.readPartitionId(input),
                        readProducer(input),
                        input.readLong(),
                        readFirstWrite(input));
            default -> throw new CorruptDataException("A transaction request has an unknown type=" + type);
        };
    }

    public static void writeResponse(ByteBuf output, TransactionRequest.Response response) {
        Outcome outcome = response.outcome();
        writeString(output.writeShort(Errors.NONE.code()), response.transactionalId())
                .writeLong(response.number())
                .writeBoolean(response.remoteAck())
                .writeBoolean(outcome != null);
        if (outcome != null) {
            writeOutcome(output, outcome);
        }
    }

    public static void writeRefusal(ByteBuf output, RequestException refusal) {
        writeString(output.writeShort(refusal.getError().code()), String.valueOf(refusal.getMessage()));
    }

    /** Returns a future that has completed with the response or failed with the refusal. */
    public static CompletableFuture<TransactionRequest.Response> readResponse(ByteBuf input)
            throws CorruptDataException {
        Errors error = Errors.forCode(input.readShort());
        return error != Errors.NONE
                ? CompletableFuture.failedFuture(new RequestException(error, readString(input)))
                : CompletableFuture.completedFuture(new TransactionRequest.Response(
                        readString(input),
                        input.readLong(),
                        input.readBoolean(),
                        input.readBoolean() ? readOutcome(input) : null));
    }

    private static TransactionalWrite readWrite(ByteBuf input) throws CorruptDataException {
        try {
            return new TransactionalWrite(readString(input), input.readBoolean());
        } catch (RequestException e) {
            throw new CorruptDataException("A transaction request is invalid: " + e.getMessage());
        }
    }

    private static void writeFirstWrite(ByteBuf output, FirstWrite firstWrite) {
        output.writeInt(firstWrite.leaderEpoch()).writeLong(firstWrite.offset());
    }

    private static FirstWrite readFirstWrite(ByteBuf input) {
        return new FirstWrite(input.readInt(), input.readLong());
    }

    private static void writeOutcome(ByteBuf output, Outcome outcome) {
        writeProducer(output, outcome.producer())
                .writeLong(outcome.number())
                .writeBoolean(outcome.committed())
                .writeBoolean(outcome.endsEpoch())
                .writeBoolean(outcome.remoteAck());
    }

    private static Outcome readOutcome(ByteBuf input) {
        return new Outcome(
                readProducer(input), input.readLong(), input.readBoolean(), input.readBoolean(), input.readBoolean());
    }

    private static ByteBuf writeProducer(ByteBuf output, ProducerIdentity producer) {
        return output.writeLong(producer.producerId()).writeShort(producer.epoch());
    }

    private static ProducerIdentity readProducer(ByteBuf input) {
        return new ProducerIdentity(input.readLong(), input.readShort());
    }

    private static ByteBuf writeString(ByteBuf output, String value) {
        byte[] encoded = value.getBytes(StandardCharsets.UTF_8);
        return output.writeInt(encoded.length).writeBytes(encoded);
    }

    private static String readString(ByteBuf input) throws CorruptDataException {
        return input.readString(Decoder.readCount(input, "stringLength", 1), StandardCharsets.UTF_8);
    }
}
