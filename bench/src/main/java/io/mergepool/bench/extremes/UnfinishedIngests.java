package io.mergepool.bench.extremes;

import io.grpc.ManagedChannel;
import io.mergepool.common.GrpcChannels;
import io.mergepool.common.GrpcErrors;
import io.mergepool.common.MergepoolException;
import io.mergepool.common.TlsSettings;
import java.io.IOException;
import java.util.List;
import java.util.function.Consumer;
import org.apache.arrow.flight.sql.impl.FlightSql.CommandStatementIngest;
import org.apache.arrow.vector.FieldVector;
import org.apache.arrow.vector.VectorSchemaRoot;
import org.apache.arrow.vector.VectorUnloader;
import org.apache.arrow.vector.ipc.message.ArrowDictionaryBatch;
import org.apache.arrow.vector.ipc.message.ArrowMessage;
import org.apache.arrow.vector.ipc.message.ArrowRecordBatch;
import org.apache.arrow.vector.types.pojo.DictionaryEncoding;
import org.apache.arrow.vector.types.pojo.Field;
import org.apache.arrow.vector.types.pojo.FieldType;
import org.apache.arrow.vector.types.pojo.Schema;

/** Opens ingests on one connection and never completes them. Closing it cancels them. */
final class UnfinishedIngests implements AutoCloseable {
    private final ManagedChannel channel;
    private final Consumer<MergepoolException> errorHandler;

    UnfinishedIngests(String address, String token, Consumer<MergepoolException> errorHandler) {
        this.channel = new GrpcChannels(TlsSettings.DISABLED, token).createChannel(address);
        this.errorHandler = errorHandler;
    }

    void sendRows(String tableName, VectorSchemaRoot rows) throws IOException, InterruptedException {
        try (ArrowRecordBatch batch = new VectorUnloader(rows).getRecordBatch()) {
            openIngest(tableName, rows.getSchema(), batch, batch);
        }
    }

    /** Sends {@code entries} as the dictionary of the column with their name, and no row. */
    void sendDictionary(String tableName, FieldVector entries) throws IOException, InterruptedException {
        Field field = new Field(
                entries.getName(),
                new FieldType(true, entries.getField().getType(), new DictionaryEncoding(0, false, null)),
                null);
        try (ArrowRecordBatch batch = new VectorUnloader(VectorSchemaRoot.of(entries)).getRecordBatch()) {
            openIngest(tableName, new Schema(List.of(field)), new ArrowDictionaryBatch(0, batch, false), batch);
        }
    }

    /** Returns when the message has left this process, or the server has ended the call. */
    private void openIngest(String tableName, Schema schema, ArrowMessage header, ArrowRecordBatch batch)
            throws IOException, InterruptedException {
        new PutCall(
                        channel,
                        CommandStatementIngest.newBuilder().setTable(tableName).build(),
                        schema,
                        (status, trailers) -> errorHandler.accept(GrpcErrors.toMergepoolException(status, trailers)))
                .sendBatch(header, batch);
    }

    @Override
    public void close() {
        channel.shutdownNow();
    }
}
