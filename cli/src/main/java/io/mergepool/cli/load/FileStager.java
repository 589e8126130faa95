package io.mergepool.cli.load;

import com.google.common.base.Throwables;
import com.google.common.collect.Lists;
import com.google.common.hash.HashCode;
import com.google.common.hash.Hashing;
import com.google.common.io.MoreFiles;
import com.google.common.util.concurrent.Uninterruptibles;
import io.mergepool.cli.load.InputOptions.FileFormat;
import io.mergepool.cli.load.StagedRows.EncodedChunk;
import io.mergepool.common.ErrorCode;
import io.mergepool.common.MergepoolException;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.Reader;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayDeque;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.DoubleConsumer;
import org.apache.arrow.memory.BufferAllocator;
import org.apache.arrow.vector.VectorSchemaRoot;
import org.apache.arrow.vector.types.pojo.Schema;

/** Parses and checks a whole file against a table's schema, so that a defect anywhere in it loads no row. */
public final class FileStager {
    // The reading thread cannot keep more converters busy.
    private static final int CONVERTER_COUNT = Math.min(3, Runtime.getRuntime().availableProcessors());

    private final InputOptions options;
    private final Schema schema;
    private final List<String> keyColumnNames;
    private final DoubleConsumer progressListener;
    private final ColumnMatcher matcher;
    private final Conventions conventions;
    private final Set<String> notes = new LinkedHashSet<>();

    public FileStager(
            InputOptions options, Schema schema, List<String> keyColumnNames, DoubleConsumer progressListener) {
        this.options = options;
        this.schema = schema;
        this.keyColumnNames = keyColumnNames;
        this.progressListener = progressListener;
        this.matcher = new ColumnMatcher(schema.getFields(), options.ignoresExtraColumns, notes::add);
        this.conventions = new Conventions(options);
    }

    /** Throws INVALID_ARGUMENT with the position and cause of the first defect. "-" is standard input. */
    public StagedRows stageFile(Path file, BufferAllocator allocator) throws IOException {
        StagedRows rows = new StagedRows(schema, allocator, options.temporaryDirectory);
        try {
            appendFile(file, rows, allocator);
            return rows;
        } catch (IOException | RuntimeException error) {
            rows.close();
            throw error;
        }
    }

    /** Like {@link #stageFile}, after the {@code rows} of other files, which have not been read yet. An instance stages one file. */
    public void appendFile(Path file, StagedRows rows, BufferAllocator allocator) throws IOException {
        if (options.headerLineNumber != null && (options.headerLineNumber < 1 || options.hasNoHeader)) {
            throw createError(
                    "--header-line is %d; expected at least 1, and no --no-header".formatted(options.headerLineNumber));
        }
        boolean isStandardInput = file.toString().equals("-");
        if (!isStandardInput && (!Files.isReadable(file) || Files.isDirectory(file))) {
            throw createError(file + " is not a readable file");
        }
        if (isStandardInput || !Files.isRegularFile(file)) {
            stageStream(isStandardInput ? System.in : Files.newInputStream(file), file, rows, allocator);
        } else {
            stageRegularFile(file, file, rows, allocator);
        }
    }

    /**
     * Refuses a load in which one file was read under a default spelling rule, and another shows a different one.
     *
     * @param stagers one for each of {@code files}, which they have staged
     */
    public static void checkSharedConventions(List<Path> files, List<FileStager> stagers) {
        Conventions.findContradiction(files, Lists.transform(stagers, stager -> stager.conventions))
                .ifPresent(problem -> {
                    throw createError(problem);
                });
    }

    /** Returns remarks for the user about parts of the file or table that the load leaves out. */
    public List<String> listNotes() {
        return List.copyOf(notes);
    }

    /** Copies a pipe to a file, because format detection and a refuted assumption read the input again. */
    private void stageStream(InputStream stream, Path name, StagedRows rows, BufferAllocator allocator)
            throws IOException {
        Path copy = Files.createTempFile(options.temporaryDirectory, "mergepool-load-", ".input");
        try (stream;
                OutputStream output = Files.newOutputStream(copy, StandardOpenOption.WRITE)) {
            stream.transferTo(output);
            stageRegularFile(copy, name, rows, allocator);
        } finally {
            Files.delete(copy);
        }
    }

    private void stageRegularFile(Path file, Path name, StagedRows rows, BufferAllocator allocator) throws IOException {
        HashCode fileHash = MoreFiles.asByteSource(file).hash(Hashing.sha256());
        long earlierRowCount = rows.getRowCount();
        try {
            while (!tryReadRows(file, rows, allocator)) {
                rows.discardRows();
                conventions.discardAssumptions();
            }
            conventions.checkResolved();
            if (file.equals(name) && rows.getRowCount() > earlierRowCount) {
                InputFiles.checkNoPartitionValue(file, matcher);
            }
        } catch (InvalidInputException | IOException | UncheckedIOException error) {
            throw createError(name + ": " + error.getMessage());
        }
        rows.finishFile(fileHash, matcher.listUnmatchedColumns());
        if (rows.getRowCount() > earlierRowCount
                && !matcher.listUnmatchedColumns().isEmpty()) {
            notes.add("These columns are not in the file and become NULL: "
                    + String.join(", ", matcher.listUnmatchedColumns()) + ".");
        }
    }

    /** Like {@link #readRows}, but reports a defect only if no later value refutes an assumption that may have caused it. */
    private boolean tryReadRows(Path file, StagedRows rows, BufferAllocator allocator) throws IOException {
        try {
            return readRows(file, rows, allocator);
        } catch (InvalidInputException error) {
            if (conventions.needsEvidence()) {
                scanForEvidence(file);
            }
            if (conventions.isAssumptionRefuted()) {
                return false;
            }
            throw error;
        }
    }

    private void scanForEvidence(Path file) throws IOException {
        try (RowSource source = openSource(file)) {
            RowChunk chunk;
            do {
                chunk = new RowChunk(source, matcher);
                chunk.observeConventions(schema, conventions);
                progressListener.accept(source.getProgress());
            } while (!chunk.isLast() && conventions.needsEvidence());
        }
    }

    /** Returns false if a value shows that earlier ones were read under a wrong assumption. */
    private boolean readRows(Path file, StagedRows rows, BufferAllocator allocator) throws IOException {
        Queue<Future<EncodedChunk>> pendingChunks = new ArrayDeque<>();
        try (RowSource source = openSource(file);
                ExecutorService converters = Executors.newFixedThreadPool(CONVERTER_COUNT)) {
            boolean isAtEnd = false;
            while (!isAtEnd || !pendingChunks.isEmpty()) {
                if (!isAtEnd && pendingChunks.size() < 2 * CONVERTER_COUNT) {
                    RowChunk chunk = new RowChunk(source, matcher);
                    pendingChunks.add(converters.submit(() -> convertChunk(chunk, allocator)));
                    isAtEnd = chunk.isLast();
                    progressListener.accept(source.getProgress());
                    continue;
                }
                try {
                    rows.writeChunk(
                            Objects.requireNonNull(Uninterruptibles.getUninterruptibly(pendingChunks.remove())));
                } catch (ExecutionException error) {
                    if (!conventions.isAssumptionRefuted()) {
                        Throwables.throwIfUnchecked(Objects.requireNonNull(error.getCause()));
                        throw new IOException(error.getCause());
                    }
                }
                if (conventions.isAssumptionRefuted()) {
                    return false;
                }
            }
            return true;
        }
    }

    private EncodedChunk convertChunk(RowChunk chunk, BufferAllocator allocator) throws IOException {
        try (VectorSchemaRoot batch = VectorSchemaRoot.create(schema, allocator)) {
            chunk.convertRows(batch, keyColumnNames, conventions);
            return EncodedChunk.encode(batch);
        }
    }

    private RowSource openSource(Path file) throws IOException {
        // Chunk boundaries must not depend on how far an earlier pass has read.
        matcher.clearMatchedColumns();
        FileFormat format = options.format == null ? detectFormat(file) : options.format;
        if (format != FileFormat.PARQUET && options.encoding == null) {
            // Column names that match the table's prove the encoding of the rest.
            TextFile.checkDefaultEncoding(file, options.hasNoHeader);
        }
        return switch (format) {
            case CSV -> CsvSource.open(file, options, matcher, notes::add);
            case JSONL -> new JsonSource(file, options, matcher);
            case PARQUET -> new ParquetSource(file, matcher, options.rangeIndexPolicy);
        };
    }

    private FileFormat detectFormat(Path file) throws IOException {
        try (InputStream stream = Files.newInputStream(file)) {
            String magic = new String(stream.readNBytes(5), StandardCharsets.ISO_8859_1);
            // Text may start with PAR1 too. In Parquet, a page header or the footer follows, and both start with an
            // i32 field of id 1, which Thrift encodes as 0x15.
            if (magic.equals("PAR1\u0015") || (magic.startsWith("PAR1") && hasParquetTrailer(file))) {
                return FileFormat.PARQUET;
            }
            if (magic.startsWith("PK\3\4")) {
                throw new InvalidInputException("this is a ZIP archive or a spreadsheet; save it as CSV");
            }
        }
        if (file.toString().matches("(?i).*\\.(jsonl?|ndjson)(\\.gz)?")) {
            return FileFormat.JSONL;
        }
        try (Reader reader = TextFile.open(file, options.encoding).reader()) {
            int character = reader.read();
            boolean isInArray = false;
            while (character == '[' || Character.isWhitespace(character)) {
                isInArray |= character == '[';
                character = reader.read();
            }
            return character == '{' || (isInArray && character == ']') ? FileFormat.JSONL : FileFormat.CSV;
        }
    }

    private static boolean hasParquetTrailer(Path file) throws IOException {
        try (InputStream stream = Files.newInputStream(file)) {
            stream.skipNBytes(Files.size(file) - 4);
            return new String(stream.readAllBytes(), StandardCharsets.ISO_8859_1).equals("PAR1");
        }
    }

    static MergepoolException createError(String problem) {
        return new MergepoolException(ErrorCode.INVALID_ARGUMENT, problem + ". No rows were loaded.");
    }
}
