package io.mergepool.client;

import com.google.common.collect.Lists;
import com.google.common.collect.Streams;
import com.google.protobuf.Any;
import com.google.protobuf.Message;
import com.google.protobuf.UnsafeByteOperations;
import io.mergepool.common.ErrorCode;
import io.mergepool.common.Identifiers;
import io.mergepool.common.MergepoolException;
import io.mergepool.protocol.StatementHandle;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import org.apache.arrow.flight.impl.Flight;
import org.apache.arrow.flight.sql.impl.FlightSql.CommandGetPrimaryKeys;
import org.apache.arrow.flight.sql.impl.FlightSql.CommandGetTables;
import org.apache.arrow.flight.sql.impl.FlightSql.CommandStatementIngest;
import org.apache.arrow.flight.sql.impl.FlightSql.CommandStatementIngest.TableDefinitionOptions;
import org.apache.arrow.memory.ArrowBuf;
import org.apache.arrow.memory.BufferAllocator;
import org.apache.arrow.vector.FieldVector;
import org.apache.arrow.vector.VectorSchemaRoot;
import org.apache.arrow.vector.VectorUnloader;
import org.apache.arrow.vector.ipc.message.ArrowBuffer;
import org.apache.arrow.vector.ipc.message.ArrowRecordBatch;
import org.apache.arrow.vector.ipc.message.IpcOption;
import org.apache.arrow.vector.ipc.message.MessageMetadataResult;
import org.apache.arrow.vector.ipc.message.MessageSerializer;
import org.apache.arrow.vector.types.pojo.Field;
import org.apache.arrow.vector.types.pojo.Schema;

/**
 * Builds and parses Flight's protobuf messages. Unlike a FlightClient stream, they can be sent again unchanged on a
 * retry, and their reader can wait with a timeout.
 */
final class FlightMessages {
    static final String PRODUCER_ID_KEY = "producer_id";
    static final String BATCH_NUMBER_KEY = "batch_number";

    /** The index of table_name in the result of CommandGetTables. */
    static final int TABLE_NAME_INDEX = 2;

    /** The index of column_name in the result of CommandGetPrimaryKeys. */
    static final int KEY_COLUMN_NAME_INDEX = 3;

    private static final TableDefinitionOptions APPEND_TO_EXISTING_TABLE = TableDefinitionOptions.newBuilder()
            .setIfNotExist(TableDefinitionOptions.TableNotExistOption.TABLE_NOT_EXIST_OPTION_FAIL)
            .setIfExists(TableDefinitionOptions.TableExistsOption.TABLE_EXISTS_OPTION_APPEND)
            .build();

    private FlightMessages() {}

    static Flight.Ticket createTicket(String sql, List<?> parameters) {
        StatementHandle.Builder handle =
                StatementHandle.newBuilder().setSql(JavaValues.requireUnicode(sql, "the statement"));
        for (Object parameter : parameters) {
            handle.addParameters(JavaValues.toSqlValue(parameter));
        }
        return packTicket(handle.build());
    }

    /** Lists, with their schemas, the tables whose names match {@code tableName} as a LIKE pattern. */
    static Flight.Ticket createTablesTicket(String tableName) {
        CommandGetTables command = CommandGetTables.newBuilder()
                .setTableNameFilterPattern(tableName.replace('\\', '_'))
                .setIncludeSchema(true)
                .build();
        return packTicket(command);
    }

    static Flight.Ticket createPrimaryKeysTicket(String tableName) {
        return packTicket(CommandGetPrimaryKeys.newBuilder().setTable(tableName).build());
    }

    private static Flight.Ticket packTicket(Message command) {
        return Flight.Ticket.newBuilder()
                .setTicket(Any.pack(command).toByteString())
                .build();
    }

    static Schema parseTableSchema(byte[] message) {
        return Schema.deserializeMessage(ByteBuffer.wrap(message));
    }

    static Map<String, String> createIdOptions(String producerId, long batchNumber) {
        return Map.of(PRODUCER_ID_KEY, producerId, BATCH_NUMBER_KEY, Long.toString(batchNumber));
    }

    /** Returns the first message of an ingest, with its command and schema. */
    static Flight.FlightData createIngestCommand(String tableName, Schema schema, Map<String, String> options) {
        CommandStatementIngest command = CommandStatementIngest.newBuilder()
                .setTable(tableName)
                .setTableDefinitionOptions(APPEND_TO_EXISTING_TABLE)
                .putAllOptions(options)
                .build();
        return Flight.FlightData.newBuilder()
                .setFlightDescriptor(Flight.FlightDescriptor.newBuilder()
                        .setType(Flight.FlightDescriptor.DescriptorType.CMD)
                        .setCmd(Any.pack(command).toByteString()))
                .setDataHeader(
                        UnsafeByteOperations.unsafeWrap(MessageSerializer.serializeMetadata(schema, IpcOption.DEFAULT)))
                .build();
    }

    /** Copies {@code rows}. */
    /** A batch message has neither names nor types, so a node reads its buffers by the stream's {@code schema}. */
    static Flight.FlightData createBatchMessage(Schema schema, VectorSchemaRoot rows) {
        List<Field> expectedFields = schema.getFields();
        List<Field> fields = Lists.transform(rows.getFieldVectors(), FieldVector::getField);
        if (fields.size() != expectedFields.size()
                || !Streams.zip(fields.stream(), expectedFields.stream(), FlightMessages::isSameColumn)
                        .allMatch(Boolean::booleanValue)) {
            throw new MergepoolException(
                    ErrorCode.INVALID_ARGUMENT,
                    "A batch has the columns %s; expected those of the schema, in the same order: %s"
                            .formatted(fields, expectedFields));
        }
        return createBatchMessage(rows);
    }

    private static boolean isSameColumn(Field field, Field expectedField) {
        return Identifiers.isSameName(field.getName(), expectedField.getName())
                && field.getType().equals(expectedField.getType());
    }

    static Flight.FlightData createBatchMessage(VectorSchemaRoot rows) {
        try (ArrowRecordBatch batch = new VectorUnloader(rows).getRecordBatch()) {
            byte[] body = new byte[Math.toIntExact(batch.computeBodyLength())];
            for (int index = 0; index < batch.getBuffers().size(); index++) {
                ArrowBuf buffer = batch.getBuffers().get(index);
                ArrowBuffer layout = batch.getBuffersLayout().get(index);
                buffer.getBytes(buffer.readerIndex(), body, (int) layout.getOffset(), (int) layout.getSize());
            }
            return Flight.FlightData.newBuilder()
                    .setDataHeader(UnsafeByteOperations.unsafeWrap(
                            MessageSerializer.serializeMetadata(batch, IpcOption.DEFAULT)))
                    .setDataBody(UnsafeByteOperations.unsafeWrap(body))
                    .build();
        }
    }

    static Schema parseSchema(Flight.FlightData message) {
        return MessageSerializer.deserializeSchema(parseHeader(message));
    }

    static ArrowRecordBatch parseBatch(Flight.FlightData message, BufferAllocator allocator) {
        ArrowBuf body = allocator.buffer(message.getDataBody().size());
        message.getDataBody().copyTo(body.nioBuffer(0, message.getDataBody().size()));
        try {
            // Takes over the reference to body.
            return MessageSerializer.deserializeRecordBatch(parseHeader(message), body);
        } catch (IOException error) {
            body.close();
            throw new UncheckedIOException("The server sent an invalid record batch", error);
        }
    }

    private static MessageMetadataResult parseHeader(Flight.FlightData message) {
        byte[] header = message.getDataHeader().toByteArray();
        return MessageMetadataResult.create(ByteBuffer.wrap(header), header.length);
    }
}
