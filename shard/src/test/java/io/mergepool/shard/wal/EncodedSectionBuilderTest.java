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
    void allocatesOneCopyOfSimilarSection() {
        List<LogEntry> entries = createEntries("a", 2500, 12);
        int sizeBytes = buildSection(entries).bytes().size();
        ThreadMXBean threads = ManagementFactory.getPlatformMXBean(ThreadMXBean.class);
        long startBytes = threads.getCurrentThreadAllocatedBytes();

        buildSection(entries);

        long allocatedBytes = threads.getCurrentThreadAllocatedBytes() - startBytes;
        assertThat(allocatedBytes).isLessThan(sizeBytes * 3L / 2);
    }
}
