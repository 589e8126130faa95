package io.mergepool.frontend.arrow;

import com.google.flatbuffers.FlatBufferBuilder;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.mergepool.common.ErrorCode;
import io.mergepool.common.MergepoolException;
import io.mergepool.format.Column;
import io.mergepool.format.ColumnType;
import io.mergepool.format.batch.RowBatch;
import io.mergepool.format.vector.BytesVector;
import io.mergepool.format.vector.ColumnVector;
import io.mergepool.format.vector.LongVector;
import io.mergepool.protocol.TypeKind;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Iterator;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.function.LongConsumer;
import org.apache.arrow.flatbuf.FieldNode;
import org.apache.arrow.flatbuf.MessageHeader;
import org.apache.arrow.flatbuf.RecordBatch;
import org.apache.arrow.flight.impl.Flight;
import org.apache.arrow.vector.ipc.message.IpcOption;
import org.apache.arrow.vector.ipc.message.MessageSerializer;
import org.apache.arrow.vector.types.pojo.Schema;
import org.jspecify.annotations.Nullable;

/** Writes batches as Arrow IPC messages, one column at a time and without Arrow vectors. Immutable. */
public final class ArrowResultEncoder {
    /** The size at which a batch is split. gRPC clients accept 4 MiB by default. */
    private static final int TARGET_MESSAGE_BYTES = 1 << 20;

    /** Protobuf's limit of 2 GiB, without the message's header. */
    private static final int MAX_MESSAGE_BYTES = Integer.MAX_VALUE - (1 << 20);

    private static final int ALIGNMENT_BYTES = 8;

    private final List<ColumnType> types;
    private final ByteString schemaMessage;
    private final Flight.FlightData schemaData;

    public ArrowResultEncoder(List<Column> columns) {
        Schema schema = ArrowSchemas.createSchema(columns);
        this.types = columns.stream().map(Column::type).toList();
        this.schemaMessage = ArrowSchemas.encodeSchema(schema);
        this.schemaData = ArrowSchemas.createSchemaData(schema);
    }

    /** Returns the schema as {@link ArrowSchemas#encodeSchema} does. */
    public ByteString getSchemaMessage() {
        return schemaMessage;
    }

    public Flight.FlightData getSchemaData() {
        return schemaData;
    }

    /** Returns the messages for {@code batch}, each encoded when it is requested. */
    public Iterator<Flight.FlightData> encodeBatch(RowBatch batch) {
        return encodeBatch(batch, _ -> {});
    }

    /** @param reserveBytes receives the size of each message with one very large row before its allocation, and may throw */
    public Iterator<Flight.FlightData> encodeBatch(RowBatch batch, LongConsumer reserveBytes) {
        return new Iterator<>() {
            private int start;

            @Override
            public boolean hasNext() {
                return start < batch.rowCount();
            }

            @Override
            public Flight.FlightData next() {
                int count = batch.rowCount() - start;
                long sizeBytes = computeBodySize(batch, start, count);
                while (count > 1 && sizeBytes > TARGET_MESSAGE_BYTES) {
                    count = (int) Math.clamp(count * (TARGET_MESSAGE_BYTES * 0.9 / (double) sizeBytes), 1, count - 1);
                    sizeBytes = computeBodySize(batch, start, count);
                }
                if (sizeBytes > MAX_MESSAGE_BYTES) {
                    throw new MergepoolException(
                            ErrorCode.QUERY_LIMIT_EXCEEDED,
                            "A row of the result has %d bytes; the limit is %d"
                                    .formatted(sizeBytes, MAX_MESSAGE_BYTES));
                }
                if (sizeBytes > TARGET_MESSAGE_BYTES) {
                    reserveBytes.accept(sizeBytes);
                }
                start += count;
                return encodeRows(batch, start - count, count, Math.toIntExact(sizeBytes));
            }
        };
    }

    /** Returns an upper bound that includes the padding. */
    private long computeBodySize(RowBatch batch, int start, int count) {
        long sizeBytes = 0;
        for (int columnIndex = 0; columnIndex < types.size(); columnIndex++) {
            sizeBytes += 4L * ALIGNMENT_BYTES + (long) count / Byte.SIZE;
            sizeBytes += switch (types.get(columnIndex).kind()) {
                case BOOLEAN -> (long) count / Byte.SIZE;
                case INT, DATE -> (long) Integer.BYTES * count;
                case DECIMAL -> (long) ColumnType.WIDE_DECIMAL_BYTES * count;
                case VARCHAR ->
                    (long) Integer.BYTES * count
                            + countTextBytes((BytesVector) batch.columns().get(columnIndex), start, count);
                default -> (long) Long.BYTES * count;
            };
        }
        return sizeBytes;
    }

    private static long countTextBytes(BytesVector column, int start, int count) {
        if (column.codes() == null) {
            return (long) column.offsets()[start + count] - column.offsets()[start];
        }
        long sizeBytes = 0;
        for (int rowIndex = start; rowIndex < start + count; rowIndex++) {
            sizeBytes += column.getEnd(rowIndex) - column.getStart(rowIndex);
        }
        return sizeBytes;
    }

    private Flight.FlightData encodeRows(RowBatch batch, int start, int count, int capacity) {
        BodyWriter writer = new BodyWriter(capacity, types.size(), start, count);
        int[] nullCounts = new int[types.size()];
        for (int columnIndex = 0; columnIndex < types.size(); columnIndex++) {
            ColumnVector column = batch.columns().get(columnIndex);
            nullCounts[columnIndex] = writer.writeValidity(column.nulls());
            TypeKind kind = types.get(columnIndex).kind();
            switch (column) {
                case LongVector longs -> writer.writeLongs(kind, longs.values());
                case BytesVector bytes when kind == TypeKind.VARCHAR -> writer.writeText(bytes);
                case BytesVector bytes -> writer.writeWideDecimals(bytes);
            }
            writer.endBuffer();
        }
        FlatBufferBuilder builder = new FlatBufferBuilder(128 + 64 * types.size());
        RecordBatch.startNodesVector(builder, nullCounts.length);
        for (int columnIndex = nullCounts.length - 1; columnIndex >= 0; columnIndex--) {
            FieldNode.createFieldNode(builder, count, nullCounts[columnIndex]);
        }
        int nodes = builder.endVector();
        RecordBatch.startBuffersVector(builder, writer.bufferCount);
        for (int index = writer.bufferCount - 1; index >= 0; index--) {
            org.apache.arrow.flatbuf.Buffer.createBuffer(
                    builder, writer.bufferOffsets[index], writer.bufferLengths[index]);
        }
        int buffers = builder.endVector();
        int recordBatch = RecordBatch.createRecordBatch(builder, count, nodes, buffers, 0, 0);
        int bodyLength = writer.body.position();
        ByteBuffer header = MessageSerializer.serializeMessage(
                builder, MessageHeader.RecordBatch, recordBatch, bodyLength, IpcOption.DEFAULT);
        return Flight.FlightData.newBuilder()
                .setDataHeader(UnsafeByteOperations.unsafeWrap(header))
                .setDataBody(UnsafeByteOperations.unsafeWrap(writer.body.array(), 0, bodyLength))
                .build();
    }

    /** Writes the buffers for rows [start, end). */
    private static final class BodyWriter {
        final ByteBuffer body;
        final int[] bufferOffsets;
        final int[] bufferLengths;
        int bufferCount;
        private final int start;
        private final int end;
        private int bufferStart;

        BodyWriter(int capacity, int columnCount, int start, int count) {
            this.body = ByteBuffer.allocate(capacity).order(ByteOrder.LITTLE_ENDIAN);
            this.bufferOffsets = new int[3 * columnCount];
            this.bufferLengths = new int[3 * columnCount];
            this.start = start;
            this.end = start + count;
        }

        void endBuffer() {
            bufferOffsets[bufferCount] = bufferStart;
            bufferLengths[bufferCount++] = body.position() - bufferStart;
            bufferStart = Math.ceilDiv(body.position(), ALIGNMENT_BYTES) * ALIGNMENT_BYTES;
            body.position(bufferStart);
        }

        /** Returns the number of NULLs. Without any, the buffer is empty. */
        int writeValidity(boolean @Nullable [] nulls) {
            int nullCount = 0;
            if (nulls != null) {
                nullCount = end - start - writeBits(rowIndex -> !nulls[rowIndex]);
            }
            endBuffer();
            return nullCount;
        }

        private int writeBits(IntPredicate isSet) {
            int setCount = 0;
            for (int first = start; first < end; first += Byte.SIZE) {
                int bits = 0;
                for (int rowIndex = first; rowIndex < Math.min(end, first + Byte.SIZE); rowIndex++) {
                    bits |= (isSet.test(rowIndex) ? 1 : 0) << (rowIndex - first);
                }
                setCount += Integer.bitCount(bits);
                body.put((byte) bits);
            }
            return setCount;
        }

        void writeLongs(TypeKind kind, long[] values) {
            switch (kind) {
                case BOOLEAN -> writeBits(rowIndex -> values[rowIndex] != 0);
                case INT, DATE -> {
                    for (int rowIndex = start; rowIndex < end; rowIndex++) {
                        body.putInt((int) values[rowIndex]);
                    }
                }
                case DECIMAL -> {
                    for (int rowIndex = start; rowIndex < end; rowIndex++) {
                        body.putLong(values[rowIndex]).putLong(values[rowIndex] >> (Long.SIZE - 1));
                    }
                }
                default -> {
                    body.asLongBuffer().put(values, start, end - start);
                    body.position(body.position() + Long.BYTES * (end - start));
                }
            }
        }

        void writeWideDecimals(BytesVector column) {
            ByteBuffer source = ByteBuffer.wrap(column.data());
            for (int rowIndex = start; rowIndex < end; rowIndex++) {
                if (column.isNull(rowIndex)) {
                    body.putLong(0).putLong(0);
                } else {
                    int offset = column.getStart(rowIndex);
                    body.putLong(source.getLong(offset + Long.BYTES)).putLong(source.getLong(offset));
                }
            }
        }

        void writeText(BytesVector column) {
            int offset = 0;
            body.putInt(0);
            for (int rowIndex = start; rowIndex < end; rowIndex++) {
                offset += column.getEnd(rowIndex) - column.getStart(rowIndex);
                body.putInt(offset);
            }
            endBuffer();
            if (column.codes() == null) {
                body.put(column.data(), column.getStart(start), offset);
                return;
            }
            for (int rowIndex = start; rowIndex < end; rowIndex++) {
                body.put(column.data(), column.getStart(rowIndex), column.getEnd(rowIndex) - column.getStart(rowIndex));
            }
        }
    }
}
