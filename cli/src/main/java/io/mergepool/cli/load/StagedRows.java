package io.mergepool.cli.load;

import com.google.common.hash.Funnels;
import com.google.common.hash.HashCode;
import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import org.apache.arrow.memory.BufferAllocator;
import org.apache.arrow.vector.FieldVector;
import org.apache.arrow.vector.VectorLoader;
import org.apache.arrow.vector.VectorSchemaRoot;
import org.apache.arrow.vector.VectorUnloader;
import org.apache.arrow.vector.ipc.ReadChannel;
import org.apache.arrow.vector.ipc.WriteChannel;
import org.apache.arrow.vector.ipc.message.ArrowRecordBatch;
import org.apache.arrow.vector.ipc.message.MessageSerializer;
import org.apache.arrow.vector.types.pojo.Schema;
import org.apache.arrow.vector.util.VectorSchemaRootAppender;

/** Checked rows in a temporary file. Small chunks are all written first, and then read in order as large batches. */
public final class StagedRows implements AutoCloseable {
    private static final int MAX_BATCH_ROW_COUNT = 100_000;
    private static final long MAX_BATCH_BYTES = 8 << 20;

    /** A node counts 8 bytes for a value, even if that takes one bit in Arrow. */
    private static final long MAX_BATCH_VALUE_COUNT = MAX_BATCH_BYTES / Long.BYTES;

    /** One record batch in Arrow's IPC format. */
    record EncodedChunk(ByteBuffer content, int rowCount) {
        static EncodedChunk encode(VectorSchemaRoot rows) throws IOException {
            try (ArrowRecordBatch recordBatch = new VectorUnloader(rows).getRecordBatch()) {
                ByteArrayOutputStream output = new ByteArrayOutputStream();
                MessageSerializer.serialize(new WriteChannel(Channels.newChannel(output)), recordBatch);
                return new EncodedChunk(ByteBuffer.wrap(output.toByteArray()), rows.getRowCount());
            }
        }
    }

    private final FileChannel file;
    private final BufferAllocator allocator;
    private final VectorSchemaRoot batch;
    private long rowCount;
    private long readPosition;

    StagedRows(Schema schema, BufferAllocator allocator, Path temporaryDirectory) throws IOException {
        this.file = FileChannel.open(
                Files.createTempFile(temporaryDirectory, "mergepool-load-", ".arrow"),
                StandardOpenOption.READ,
                StandardOpenOption.WRITE,
                StandardOpenOption.DELETE_ON_CLOSE);
        this.allocator = allocator;
        this.batch = VectorSchemaRoot.create(schema, allocator);
        batch.allocateNew();
    }

    /** Returns the vectors that {@link #loadNextBatch} fills. */
    public VectorSchemaRoot getBatch() {
        return batch;
    }

    public long getRowCount() {
        return rowCount;
    }

    void writeChunk(EncodedChunk chunk) throws IOException {
        try {
            while (chunk.rowCount() > 0 && chunk.content().hasRemaining()) {
                file.write(chunk.content());
            }
        } catch (IOException error) {
            throw new IOException("cannot write to --temporary-directory: " + error.getMessage(), error);
        }
        rowCount += chunk.rowCount();
    }

    void discardRows() throws IOException {
        file.truncate(0);
        rowCount = 0;
    }

    /** Returns a hash of all rows, in order. It does not depend on the column names. */
    public HashCode computeContentHash() throws IOException {
        Hasher hasher = Hashing.sha256().newHasher();
        Channels.newInputStream(file.position(0)).transferTo(Funnels.asOutputStream(hasher));
        return hasher.hash();
    }

    public boolean loadNextBatch() throws IOException {
        batch.getFieldVectors().forEach(FieldVector::reset);
        batch.setRowCount(0);
        long endPosition = Math.min(file.size(), readPosition + MAX_BATCH_BYTES);
        long maxRowCount = Math.min(
                MAX_BATCH_ROW_COUNT,
                MAX_BATCH_VALUE_COUNT / batch.getFieldVectors().size());
        while (readPosition < endPosition && batch.getRowCount() < maxRowCount) {
            try (VectorSchemaRoot chunk = VectorSchemaRoot.create(batch.getSchema(), allocator);
                    ArrowRecordBatch recordBatch = MessageSerializer.deserializeRecordBatch(
                            new ReadChannel(file.position(readPosition)), allocator)) {
                new VectorLoader(chunk).load(recordBatch);
                VectorSchemaRootAppender.append(false, batch, chunk);
            }
            readPosition = file.position();
        }
        return batch.getRowCount() > 0;
    }

    @Override
    public void close() throws IOException {
        batch.close();
        file.close();
    }
}
