package io.mergepool.shard.wal;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.sun.management.ThreadMXBean;
import io.mergepool.protocol.LogEntry;
import io.mergepool.protocol.LogVolume;
import io.mergepool.protocol.ShardId;
import java.lang.management.ManagementFactory;
import java.util.Collections;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

final class EncodedSectionBuilderTest {
    private final EncodedSection.Builder builder = new EncodedSection.Builder();

    private static List<LogEntry> createEntries(String text, int rowBytes, int entryCount) {
        return Collections.nCopies(
                entryCount,
                LogEntry.newBuilder()
                        .setRows(ByteString.copyFromUtf8(text.repeat(rowBytes)))
                        .build());
    }

    private EncodedSection buildSection(List<LogEntry> entries) {
        entries.forEach(builder::addEntry);
        return builder.buildSection(ShardId.getDefaultInstance(), 1, LogVolume.getDefaultInstance());
    }

    @Test
    void laterSectionsLeaveEarlierOnesIntact() {
        List<List<LogEntry>> expectedEntries = List.of(
                createEntries("a", 10_000, 1),
                createEntries("b", 1000, 3),
                createEntries("c", 300_000, 1),
                createEntries("d", 10, 1),
                createEntries("e", 10, 2));

        List<EncodedSection> sections =
                expectedEntries.stream().map(this::buildSection).toList();

        assertThat(sections.stream()
                        .map(section ->
                                EncodedSection.parseSection(section.bytes()).getEntriesList()))
                .containsExactlyElementsOf(expectedEntries);
    }

    @Test
    void keepsOrderOfSmallAndLargeEntries() {
        List<LogEntry> entries = Stream.of(
                        createEntries("a", 10, 2), createEntries("b", 5000, 1), createEntries("c", 10, 1))
                .flatMap(List::stream)
                .toList();

        assertThat(EncodedSection.parseSection(buildSection(entries).bytes()).getEntriesList())
                .isEqualTo(entries);
    }

    @Test
    void allocatesOneCopyOfLargeEntriesAfterSmallSection() {
        List<LogEntry> entries = createEntries("a", 2500, 12);
        int sizeBytes = buildSection(entries).bytes().size();
        buildSection(createEntries("b", 10, 1));
        assertAllocatesOneCopy(entries, sizeBytes);
    }

    @Test
    void allocatesOneCopyOfSimilarSection() {
        List<LogEntry> entries = createEntries("a", 900, 30);
        assertAllocatesOneCopy(entries, buildSection(entries).bytes().size());
    }

    private void assertAllocatesOneCopy(List<LogEntry> entries, int sizeBytes) {
        ThreadMXBean threads = ManagementFactory.getPlatformMXBean(ThreadMXBean.class);
        long startBytes = threads.getCurrentThreadAllocatedBytes();

        buildSection(entries);

        long allocatedBytes = threads.getCurrentThreadAllocatedBytes() - startBytes;
        assertThat(allocatedBytes).isLessThan(sizeBytes * 3L / 2);
    }
}
