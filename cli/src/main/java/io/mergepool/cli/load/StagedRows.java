package io.mergepool.cli.load;

import com.google.common.hash.HashCode;
import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import com.google.common.primitives.Bytes;
import io.mergepool.common.Identifiers;
import io.mergepool.common.SchemaMetadataKeys;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.apache.arrow.memory.ArrowBuf;
import org.apache.arrow.memory.BufferAllocator;
import org.apache.arrow.vector.DecimalVector;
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

/**
 * Checked rows in a temporary file. Small chunks are all written first, and then read in order as large batches. The
 * content hash, and the batches for a given row limit, depend only on the input files' columns.
 */
public final class StagedRows implements AutoCloseable {
    private static final int MAX_BATCH_ROW_COUNT = 100_000;
    private static final long MAX_BATCH_BYTES = 8 << 20;

    /** A node counts 8 bytes for a value, even if that takes one bit in Arrow. */
    private static final long MAX_BATCH_VALUE_COUNT = MAX_BATCH_BYTES / Long.BYTES;

    /** Also covers absent and dropped columns, whose NULLs take memory on a node. */
    private static final long MAX_REQUEST_VALUE_COUNT = MAX_BATCH_VALUE_COUNT * 5 / 4;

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
    private final List<HashCode> fileHashes = new ArrayList<>();
    private final BufferAllocator allocator;
    private final VectorSchemaRoot batch;
    private final Set<String> absentColumnNames = new HashSet<>();
    private long rowCount;
    private long readPosition;
    private long lastChunkPosition;
    private int lastChunkRowCount;

    // Of the finished input files.
    private long finishedRowCount;
    private long finishedBytes;

    StagedRows(Schema schema, BufferAllocator allocator, Path temporaryDirectory) throws IOException {
        this.file = FileChannel.open(
                Files.createTempFile(temporaryDirectory, "mergepool-load-", ".arrow"),
                StandardOpenOption.READ,
                StandardOpenOption.WRITE,
                StandardOpenOption.DELETE_ON_CLOSE);
        this.allocator = allocator;
        this.batch = VectorSchemaRoot.create(schema, allocator);
        batch.allocateNew();
        schema.getFields().forEach(field -> absentColumnNames.add(field.getName()));
    }

    /** Returns the vectors that {@link #loadNextBatch} fills. */
    public VectorSchemaRoot getBatch() {
        return batch;
    }

    /** Returns a view of the batch without the absent columns, which a node sets to NULL. It must not be closed. */
    public VectorSchemaRoot getInputColumns() {
        return new VectorSchemaRoot(listInputVectors(batch));
    }

    public long getRowCount() {
        return rowCount;
    }

    /** Returns a hash of the input files' bytes. */
    public HashCode getFileHash() {
        return fileHashes.size() == 1
                ? fileHashes.getFirst()
                : Hashing.sha256()
                        .hashBytes(Bytes.concat(
                                fileHashes.stream().map(HashCode::asBytes).toArray(byte[][]::new)));
    }

    public HashCode getFileHash(int fileIndex) {
        return fileHashes.get(fileIndex);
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

    /** Discards the rows of the current input file. */
    void discardRows() throws IOException {
        file.truncate(finishedBytes);
        rowCount = finishedRowCount;
    }

    /** @param unmatchedColumnNames the table's columns that the input file lacks */
    void finishFile(HashCode fileHash, List<String> unmatchedColumnNames) throws IOException {
        fileHashes.add(fileHash);
        absentColumnNames.retainAll(unmatchedColumnNames);
        finishedRowCount = rowCount;
        finishedBytes = file.size();
    }

    /** Returns a hash of the names of the input file's columns and of their values, in row order. */
    public HashCode computeContentHash() throws IOException {
        Hasher hasher = Hashing.sha256().newHasher();
        file.position(0);
        while (file.position() < file.size()) {
            try (VectorSchemaRoot chunk = VectorSchemaRoot.create(batch.getSchema(), allocator)) {
                readChunk(chunk);
                hasher.putInt(chunk.getRowCount());
                for (FieldVector vector : listInputVectors(chunk)) {
                    String name = Identifiers.normalizeName(vector.getName());
                    hasher.putInt(name.length()).putUnencodedChars(name);
                    for (ArrowBuf buffer : vector.getFieldBuffers()) {
                        hasher.putBytes(buffer.nioBuffer());
                    }
                }
            }
        }
        return hasher.hash();
    }

    /** Returns the row count at which a batch ends to fit in a node's memory with the table's current columns. */
    public long computeBatchRowLimit() {
        int droppedColumnCount = Integer.parseInt(
                batch.getSchema().getCustomMetadata().getOrDefault(SchemaMetadataKeys.DROPPED_COLUMN_COUNT, "0"));
        // A decimal takes up to 16 bytes, so it counts as two values.
        long absentDecimalCount = batch.getFieldVectors().stream()
                .filter(vector -> vector instanceof DecimalVector && absentColumnNames.contains(vector.getName()))
                .count();
        long rowValueCount = batch.getFieldVectors().size() + absentDecimalCount + droppedColumnCount;
        return Math.min(MAX_BATCH_ROW_COUNT, Math.ceilDiv(MAX_REQUEST_VALUE_COUNT, rowValueCount));
    }

    /** Returns the byte offset of the chunk at which {@link #loadNextBatch} continues. */
    public long getPosition() {
        return readPosition;
    }

    /** @param position 0, or a result of {@link #getPosition} */
    public void setPosition(long position) {
        readPosition = position;
    }

    /** Appends chunks to an empty batch until it reaches {@code rowLimit} or a size limit. Returns false if none remain. */
    public boolean loadNextBatch(long rowLimit) throws IOException {
        batch.getFieldVectors().forEach(FieldVector::reset);
        batch.setRowCount(0);
        long inputColumnCount = (long) batch.getFieldVectors().size() - absentColumnNames.size();
        long sizeBytes = 0;
        file.position(readPosition);
        while (readPosition < file.size()
                && sizeBytes < MAX_BATCH_BYTES
                && batch.getRowCount() < rowLimit
                && batch.getRowCount() * inputColumnCount < MAX_BATCH_VALUE_COUNT) {
            try (VectorSchemaRoot chunk = VectorSchemaRoot.create(batch.getSchema(), allocator)) {
                readChunk(chunk);
                sizeBytes += listInputVectors(chunk).stream()
                        .mapToLong(FieldVector::getBufferSize)
                        .sum();
                VectorSchemaRootAppender.append(false, batch, chunk);
                lastChunkRowCount = chunk.getRowCount();
            }
            lastChunkPosition = readPosition;
            readPosition = file.position();
        }
        return batch.getRowCount() > 0;
    }

    /** Returns the byte offset of the chunk that {@link #loadNextBatch} has appended last. */
    public long getLastChunkPosition() {
        return lastChunkPosition;
    }

    public int getLastChunkRowCount() {
        return lastChunkRowCount;
    }

    /** Reduces the batch to {@code rowCount} rows from {@code startIndex} on. */
    public void retainBatchRows(int startIndex, int rowCount) {
        if (rowCount == batch.getRowCount()) {
            return;
        }
        try (VectorSchemaRoot retained = VectorSchemaRoot.create(batch.getSchema(), allocator)) {
            retained.allocateNew();
            for (int columnIndex = 0; columnIndex < batch.getFieldVectors().size(); columnIndex++) {
                FieldVector source = batch.getVector(columnIndex);
                FieldVector target = retained.getVector(columnIndex);
                for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
                    target.copyFromSafe(startIndex + rowIndex, rowIndex, source);
                }
                target.setValueCount(rowCount);
                target.makeTransferPair(source).transfer();
            }
        }
        batch.setRowCount(rowCount);
    }

    private void readChunk(VectorSchemaRoot chunk) throws IOException {
        try (ArrowRecordBatch recordBatch =
                MessageSerializer.deserializeRecordBatch(new ReadChannel(file), allocator)) {
            new VectorLoader(chunk).load(recordBatch);
        }
    }

    private List<FieldVector> listInputVectors(VectorSchemaRoot chunk) {
        return chunk.getFieldVectors().stream()
                .filter(vector -> !absentColumnNames.contains(vector.getName()))
                .sorted(Comparator.comparing(FieldVector::getName, String.CASE_INSENSITIVE_ORDER))
                .toList();
    }

    @Override
    public void close() throws IOException {
        batch.close();
        file.close();
    }
}
