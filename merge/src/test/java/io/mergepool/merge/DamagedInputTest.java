package io.mergepool.merge;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.mergepool.common.ErrorCode;
import io.mergepool.common.MergepoolException;
import io.mergepool.format.Column;
import io.mergepool.format.ColumnType;
import io.mergepool.format.EncodedFile;
import io.mergepool.format.RandomAccessSource;
import io.mergepool.format.TableSchema;
import io.mergepool.format.batch.BatchCodec;
import io.mergepool.format.batch.DeltaFile;
import io.mergepool.format.batch.RowBatch;
import io.mergepool.format.batch.RowBatchBuilder;
import io.mergepool.format.batch.RowBatches;
import io.mergepool.format.encoding.ByteOutput;
import io.mergepool.format.index.KeyBloomFilter;
import io.mergepool.format.index.KeyIndexDecoder;
import io.mergepool.format.index.KeyIndexPage;
import io.mergepool.format.parquet.BaseFileReader;
import io.mergepool.format.parquet.BaseFiles;
import io.mergepool.protocol.Checkpoint;
import io.mergepool.protocol.FileMetadata;
import io.mergepool.protocol.MergeSpecification;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.OptionalInt;
import java.util.Random;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DamagedInputTest {
    @TempDir
    Path spillDirectory;

    /** The first random table with a composite key, whose Bloom filter has no Parquet header that would go unread. */
    private final RandomBaseFile base = IntStream.range(0, 100)
            .mapToObj(seed -> RandomBaseFile.generate(seed, 60))
            .filter(file -> file.table().schema.keyColumnIndexes().size() > 1
                    && file.file().data().length < 20_000)
            .findFirst()
            .orElseThrow();

    private final EncodedFile delta = DeltaFile.write("delta", base.table().schema, List.of(base.rows()), 1_000);

    private static void assertDetectsAllDamage(byte[] data, IntPredicate isUnread, Consumer<byte[]> reader) {
        Random random = new Random(1);
        for (int offset = 0; offset < data.length; offset++) {
            byte[] damaged = data.clone();
            damaged[offset] ^= (byte) (1 + random.nextInt(255));
            if (!isUnread.test(offset)) {
                assertCorruptData(catchThrowable(() -> reader.accept(damaged)), "changed byte at offset " + offset);
            }
            byte[] truncated = Arrays.copyOf(data, offset);
            Throwable error = catchThrowable(() -> reader.accept(truncated));
            assertCorruptData(error, "length " + offset);
        }
    }

    private static void assertCorruptData(Throwable error, String damage) {
        assertThat(error)
                .as(damage)
                .isInstanceOfSatisfying(
                        MergepoolException.class,
                        exception -> assertThat(exception.getCode()).isEqualTo(ErrorCode.CORRUPT_DATA));
    }

    @Test
    void detectsAnyChangedByteAndAnyTruncationOfBaseFile() {
        BitSet readOffsets = new BitSet();
        readBaseFile(new RandomAccessSource() {
            @Override
            public long getSize() {
                return base.file().data().length;
            }

            @Override
            public void read(long position, byte[] target, int offset, int length) {
                readOffsets.set((int) position, (int) position + length);
                System.arraycopy(base.file().data(), (int) position, target, offset, length);
            }
        });
        IntPredicate isUnread = offset -> !readOffsets.get(offset);
        // Only the magic number and the zeros that align key index pages are never read.
        assertThat(IntStream.range("PAR1".length(), base.file().data().length).filter(isUnread))
                .hasSizeLessThan(2 * KeyIndexPage.ALIGNMENT_BYTES)
                .allMatch(offset -> base.file().data()[offset] == 0);

        assertDetectsAllDamage(base.file().data(), isUnread, data -> readBaseFile(RandomAccessSource.wrap(data)));
    }

    private void readBaseFile(RandomAccessSource source) {
        BaseFileReader reader = BaseFileReader.open(source, base.table().schema);
        for (int columnIndex = 0; columnIndex <= reader.getDeletedColumnIndex(); columnIndex++) {
            reader.readColumn(columnIndex, 0, reader.getRowCount());
        }
        for (int pageIndex = 0; pageIndex < reader.getPageCount(); pageIndex++) {
            readKeyIndex(source, reader.getKeyIndexPage(pageIndex));
        }
    }

    private static void readKeyIndex(RandomAccessSource source, KeyIndexPage page) {
        KeyIndexDecoder decoder = new KeyIndexDecoder();
        decoder.openPage(source, page);
        ByteOutput filter = new ByteOutput(0);
        for (int rowIndex = 0; rowIndex < page.rowCount(); rowIndex++) {
            decoder.readKey(rowIndex, new ByteOutput(0));
            // Evenly spaced hashes reach every block.
            long hash = Long.divideUnsigned(-1, page.rowCount()) * rowIndex;
            var _ = KeyBloomFilter.mightContain(source, page, hash, filter);
        }
    }

    @Test
    void detectsAnyChangedByteAndAnyTruncationOfDeltaFile() {
        assertDetectsAllDamage(delta.data(), _ -> false, DeltaFile::read);
    }

    @Test
    void decodesDamagedBatchToReadableRowsOrRejectsIt() {
        byte[] data = BatchCodec.encode(base.rows());
        Random random = new Random(2);
        int rejectedCount = 0;
        for (int trial = 0; trial < 20_000; trial++) {
            byte[] damaged = data.clone();
            damaged[random.nextInt(damaged.length)] = (byte) random.nextInt();
            try {
                RowBatch batch = BatchCodec.decode(damaged);
                assertThat(RowBatches.concatenate(List.of(batch, batch)).rowCount())
                        .isEqualTo(2 * batch.rowCount());
            } catch (MergepoolException error) {
                assertCorruptData(error, "trial " + trial);
                rejectedCount++;
            }
        }
        assertThat(rejectedCount).isPositive();
    }

    @Test
    void mergeNamesDamagedInput() {
        for (EncodedFile file : List.of(base.file(), delta)) {
            byte[] damaged = file.data().clone();
            damaged[40] ^= 1;
            assertMergeFails(damaged, file.metadata());
        }
    }

    @Test
    void mergeRejectsInputThatDiffersFromItsMetadata() {
        for (EncodedFile file : List.of(base.file(), delta)) {
            FileMetadata metadata = file.metadata();
            assertMergeFails(
                    file.data(),
                    metadata.toBuilder().setRowCount(metadata.getRowCount() - 1).build());
        }
    }

    /** The files agree in their size, row count, keys and sequences. */
    @Test
    void mergeRejectsAnotherValidFile() {
        TableSchema schema = new TableSchema(
                List.of(new Column("id", ColumnType.BIGINT, false), new Column("amount", ColumnType.BIGINT, true)),
                List.of(0),
                OptionalInt.empty());
        List<Function<RowBatch, EncodedFile>> encoders = List.of(
                rows -> DeltaFile.write("delta", schema, List.of(rows), 1),
                rows -> BaseFiles.write("base", schema, rows, new long[] {1}));
        for (Function<RowBatch, EncodedFile> encoder : encoders) {
            List<EncodedFile> files = Stream.of(5L, 6L)
                    .map(amount -> {
                        RowBatchBuilder rows = new RowBatchBuilder(schema.getColumnTypes());
                        rows.appendValues(List.of(1L, amount), false);
                        return encoder.apply(rows.build());
                    })
                    .toList();
            assertThat(files.getFirst().metadata().getSizeBytes())
                    .isEqualTo(files.getLast().metadata().getSizeBytes());

            assertMergeFails(schema, files.getFirst().data(), files.getLast().metadata());
        }
    }

    @Test
    void readerRejectsFileOfAnotherTable() {
        assertThatThrownBy(() -> BaseFiles.read(base.file().data(), new RandomTable(1_000).schema))
                .hasMessageContaining("columns are not those of the table");
    }

    private void assertMergeFails(byte[] data, FileMetadata metadata) {
        assertMergeFails(base.table().schema, data, metadata);
    }

    private void assertMergeFails(TableSchema schema, byte[] data, FileMetadata metadata) {
        InMemoryEnvironment environment = new InMemoryEnvironment();
        MergeSpecification specification = MergeSpecification.newBuilder()
                .setSchema(schema.toMessage())
                .addInputs(environment.addFile(new EncodedFile(data, metadata)))
                .build();

        Throwable error = catchThrowable(
                new Merger(specification, Checkpoint.getDefaultInstance(), "", spillDirectory, environment)::run);

        assertCorruptData(error, metadata.getName());
        assertThat(error).hasMessageStartingWith("Input " + metadata.getName());
        assertThat(environment.checkpoints).isEmpty();
    }
}
