package io.mergepool.format.vector;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.mergepool.format.ColumnType;
import io.mergepool.format.encoding.BytesDictionary;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ColumnBufferTest {
    private static BytesDictionary createDictionary(String... entries) {
        BytesDictionary dictionary = new BytesDictionary();
        for (String entry : entries) {
            dictionary.addValue(entry.getBytes(UTF_8), 0, entry.length());
        }
        return dictionary;
    }

    private static void appendCodes(ColumnBuffer buffer, BytesDictionary source, long... codes) {
        int firstValue = buffer.addRows(codes.length);
        System.arraycopy(codes, 0, buffer.getValues(), firstValue, codes.length);
        buffer.importCodes(firstValue, source);
    }

    private static List<Object> readStrings(ColumnBuffer buffer) {
        return IntStream.range(0, buffer.getRowCount())
                .mapToObj(row -> Values.getObject(ColumnType.VARCHAR, buffer.getRow(row, true), 0))
                .toList();
    }

    @Test
    void importsCodesWithTheSameAnotherOrNoDictionary() {
        BytesDictionary source = createDictionary("paid", "", "shipped");
        for (BytesDictionary target : Arrays.asList(source, createDictionary("shipped", "refunded"), null)) {
            ColumnBuffer buffer = new ColumnBuffer();
            buffer.reset(target);

            appendCodes(buffer, source, 2, 0);
            appendCodes(buffer, source, 1, 2);

            assertThat(readStrings(buffer)).containsExactly("shipped", "paid", "", "shipped");
        }
    }
}
