package io.mergepool.merge;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import com.github.luben.zstd.Zstd;
import io.mergepool.format.Column;
import io.mergepool.format.ColumnType;
import io.mergepool.format.EncodedFile;
import io.mergepool.format.TableSchema;
import io.mergepool.format.batch.RowBatchBuilder;
import io.mergepool.format.batch.RowBatches;
import io.mergepool.format.parquet.BaseFiles;
import io.mergepool.protocol.Checkpoint;
import io.mergepool.protocol.MergeSpecification;
import java.nio.file.Path;
import java.util.Base64;
import java.util.List;
import java.util.OptionalInt;
import java.util.Random;
import java.util.UUID;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Checks which form each kind of text takes in a base file. */
class TextCompressionTest {
    private static final int ROW_COUNT = 400;
    private static final TableSchema SCHEMA = new TableSchema(
            List.of(new Column("id", ColumnType.BIGINT, false), new Column("text", ColumnType.VARCHAR, true)),
            List.of(0),
            OptionalInt.empty());

    @TempDir
    Path spillDirectory;

    private final Random random = new Random(1);
    private final InMemoryEnvironment environment = new InMemoryEnvironment();

    /** Row i has the id {@code 2 * i + firstId}. */
    private static EncodedFile writeFile(List<String> texts, long firstId) {
        RowBatchBuilder rows = new RowBatchBuilder(SCHEMA.getColumnTypes());
        texts.forEach(text -> rows.appendUpsert(2L * rows.getRowCount() + firstId, text));
        long[] sequences = LongStream.range(0, texts.size())
                .map(index -> 2 * index + firstId)
                .toArray();
        return BaseFiles.write("base-" + firstId, SCHEMA, rows.build(), sequences);
    }

    private byte[] mergeInterleaved(List<String> oddTexts, List<String> evenTexts) {
        MergeSpecification specification = MergeSpecification.newBuilder()
                .setSchema(SCHEMA.toMessage())
                .addInputs(environment.addFile(writeFile(oddTexts, 1)))
                .addInputs(environment.addFile(writeFile(evenTexts, 2)))
                .build();
        Checkpoint result =
                new Merger(specification, Checkpoint.getDefaultInstance(), "", spillDirectory, environment).run();
        return environment.files.get(result.getOutputs(0).getName());
    }

    private static List<Object> readTexts(byte[] file) {
        return RowBatches.toObjects(BaseFiles.read(file, SCHEMA).rows(), SCHEMA.getColumnTypes()).stream()
                .map(List::getLast)
                .toList();
    }

    private List<String> generateDocuments(int count, int itemCount) {
        return IntStream.range(0, count)
                .mapToObj(_ -> RandomTable.generateDocument(random, itemCount))
                .toList();
    }

    private static boolean hasFrameOf(byte[] file, String text) {
        return new String(file, ISO_8859_1)
                .contains(new String(Zstd.compress(text.getBytes(ISO_8859_1), 1), ISO_8859_1));
    }

    @Test
    void longValuesKeepTheirOwnFramesThroughMerge() {
        List<String> oddTexts = generateDocuments(ROW_COUNT, 80);
        List<String> evenTexts = generateDocuments(ROW_COUNT, 80);

        byte[] merged = mergeInterleaved(oddTexts, evenTexts);

        assertThat(readTexts(merged))
                .isEqualTo(IntStream.range(0, 2 * ROW_COUNT)
                        .mapToObj(row -> (row % 2 == 0 ? oddTexts : evenTexts).get(row / 2))
                        .toList());
        assertThat(List.of(oddTexts.get(7), evenTexts.getLast())).allMatch(text -> hasFrameOf(merged, text));
    }

    @Test
    void fewLongValuesAmongShortOnesShareFramesAgain() {
        List<String> longTexts = generateDocuments(40, 80);
        List<String> shortTexts = generateDocuments(ROW_COUNT, 2);

        byte[] merged = mergeInterleaved(longTexts, shortTexts);

        assertThat(hasFrameOf(environment.files.get("base-1"), longTexts.getFirst()))
                .isTrue();
        assertThat(hasFrameOf(merged, longTexts.getFirst())).isFalse();
        assertThat(readTexts(merged))
                .containsSubsequence(longTexts)
                .containsSubsequence(shortTexts)
                .hasSize(ROW_COUNT + 40);
    }

    @Test
    void longValuesThatResembleEachOtherShareFrames() {
        String template = RandomTable.generateDocument(random, 80);
        List<String> texts =
                IntStream.range(0, ROW_COUNT).mapToObj(row -> template + row).toList();

        assertThat(writeFile(texts, 1).data().length).isLessThan(ROW_COUNT * template.length() / 20);
    }

    @Test
    void shortTextIsHuffmanCodedWhetherOrNotPageIsAscii() {
        List<String> texts = IntStream.range(0, 20_000)
                .mapToObj(row -> Long.toHexString(random.nextLong())
                        + Long.toHexString(random.nextLong())
                        + (row % 9_000 == 8_999 ? "é" : ""))
                .toList();

        byte[] merged = mergeInterleaved(texts.subList(0, 1), texts.subList(1, texts.size()));

        assertThat(readTexts(merged)).isEqualTo(texts);
        assertThat(merged.length).isLessThan(texts.size() * 32 * 2 / 3);
    }

    @Test
    void uuidKeysAreHuffmanCoded() {
        TableSchema schema =
                new TableSchema(List.of(new Column("id", ColumnType.VARCHAR, false)), List.of(0), OptionalInt.empty());
        List<String> keys = IntStream.range(0, 20_000)
                .mapToObj(_ -> new UUID(random.nextLong(), random.nextLong()).toString())
                .sorted()
                .toList();
        RowBatchBuilder rows = new RowBatchBuilder(schema.getColumnTypes());
        keys.forEach(rows::appendUpsert);

        EncodedFile file = BaseFiles.write(
                "base",
                schema,
                rows.build(),
                LongStream.rangeClosed(1, keys.size()).toArray());

        assertThat(file.metadata().getKeyIndexOffset()).isBetween(keys.size() * 16L, keys.size() * 20L);
        assertThat(RowBatches.toObjects(BaseFiles.read(file.data(), schema).rows(), schema.getColumnTypes()))
                .extracting(List::getFirst)
                .isEqualTo(keys);
    }

    @Test
    void randomTextIsNotCompressed() {
        byte[] bytes = new byte[60];
        List<String> texts = IntStream.range(0, ROW_COUNT)
                .mapToObj(_ -> {
                    random.nextBytes(bytes);
                    return Base64.getEncoder().encodeToString(bytes);
                })
                .toList();

        assertThat(new String(writeFile(texts, 1).data(), ISO_8859_1)).contains(String.join("", texts));
    }
}
