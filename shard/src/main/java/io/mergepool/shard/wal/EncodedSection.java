package io.mergepool.shard.wal;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.UnsafeByteOperations;
import io.mergepool.common.SafetyRule;
import io.mergepool.format.encoding.ByteOutput;
import io.mergepool.protocol.LogEntry;
import io.mergepool.protocol.LogResponse;
import io.mergepool.protocol.LogSection;
import io.mergepool.protocol.LogVolume;
import io.mergepool.protocol.ShardId;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A serialized {@link LogSection}, which a leader copies into its slot and into a fetch response without visiting its entries. In
 * a large group an entry has only a few rows. See journal/commit-log-at-scale.md.
 *
 * @param bytes shares no array with another section
 * @param tableEdit the section's only entry if that is a table edit, which {@code bytes} then lacks. A slot stores it once for a range
 *     of shards, and a fetch response once for all
 * @param isHeader whether {@code bytes} lacks the entries, which an assembler has stored
 */
record EncodedSection(
        ShardId shard,
        long slot,
        ByteString bytes,
        @Nullable SharedEntry tableEdit,
        boolean isHeader) {
    EncodedSection(ShardId shard, long slot, ByteString bytes, @Nullable SharedEntry tableEdit) {
        this(shard, slot, bytes, tableEdit, false);
    }

    /** One entry of the sections of {@code shardCount} shards. */
    record SharedEntry(LogEntry entry, int shardCount) {}

    /** The objects that describe a section, and its node in a {@link SectionBuffer}. */
    static final int OVERHEAD_BYTES = 128;

    /** A column of a parsed schema takes about 100 bytes besides its name. */
    private static final int HEAP_BYTES_PER_EDIT_BYTE = 4;

    /**
     * Serializes a small entry when it is added, while its rows are in the CPU's cache. From the first large one on, the entries
     * wait until the section's size is known, so that their rows are copied once.
     */
    static final class Builder {
        /** A larger buffer is not kept for the next section. Nor is one of many times the size of its last. */
        private static final int MAX_REUSED_BYTES = 256 << 10;

        private static final int MAX_REUSED_CAPACITY_RATIO = 8;

        private static final int MIN_DEFERRED_ROW_BYTES = 1024;

        private final List<LogEntry> deferredEntries = new ArrayList<>();
        private ByteOutput output = new ByteOutput(0);
        private @Nullable SharedEntry tableEdit;

        void addTableEdit(SharedEntry edit) {
            if (output.getSize() == 0
                    && deferredEntries.isEmpty()
                    && tableEdit == null
                    && SafetyRule.TABLE_EDIT_IS_HELD_ONCE.isEnforced()) {
                tableEdit = edit;
            } else {
                addEntry(edit.entry());
            }
        }

        void addEntry(LogEntry entry) {
            if (tableEdit != null) {
                LogEntry edit = tableEdit.entry();
                tableEdit = null;
                addEntry(edit);
            }
            if (!deferredEntries.isEmpty() || entry.getRows().size() >= MIN_DEFERRED_ROW_BYTES) {
                deferredEntries.add(entry);
            } else {
                int offset = output.getSize();
                output.setSize(encodeEntry(entry, output.reserve(computeEntryBytes(entry)), offset));
            }
        }

        private static int computeEntryBytes(LogEntry entry) {
            return CodedOutputStream.computeMessageSize(LogSection.ENTRIES_FIELD_NUMBER, entry);
        }

        /** Returns the end of the entry in {@code data}. */
        private static int encodeEntry(LogEntry entry, byte[] data, int offset) {
            int sizeBytes = computeEntryBytes(entry);
            try {
                CodedOutputStream.newInstance(data, offset, sizeBytes)
                        .writeMessage(LogSection.ENTRIES_FIELD_NUMBER, entry);
            } catch (IOException error) {
                throw new UncheckedIOException(error);
            }
            return offset + sizeBytes;
        }

        /** Call it after the last entry. The builder is then empty, and its buffer need not grow again for a similar section. */
        EncodedSection buildSection(ShardId shard, long slot, LogVolume volume) {
            // A parser accepts a message's fields in any order.
            byte[] header = LogSection.newBuilder()
                    .setShard(shard)
                    .setSlot(slot)
                    .setVolume(volume)
                    .build()
                    .toByteArray();
            int sizeBytes = output.getSize() + header.length;
            for (LogEntry entry : deferredEntries) {
                sizeBytes = Math.addExact(sizeBytes, computeEntryBytes(entry));
            }
            byte[] data = Arrays.copyOf(output.getData(), sizeBytes);
            int offset = output.getSize();
            for (LogEntry entry : deferredEntries) {
                offset = encodeEntry(entry, data, offset);
            }
            System.arraycopy(header, 0, data, offset, header.length);
            if (output.getData().length > Math.min(MAX_REUSED_BYTES, (long) MAX_REUSED_CAPACITY_RATIO * sizeBytes)) {
                output = new ByteOutput(0);
            }
            output.setSize(0);
            deferredEntries.clear();
            EncodedSection section = new EncodedSection(shard, slot, UnsafeByteOperations.unsafeWrap(data), tableEdit);
            tableEdit = null;
            return section;
        }
    }

    /** Returns what a leader holds of the section that an assembler stores for {@code shard} in {@code slot}. */
    static EncodedSection createHeader(StreamShard shard, long slot) {
        LogSection header = LogSection.newBuilder()
                .setShard(shard.id)
                .setSlot(slot)
                .setVolume(shard.getVolume())
                .setForwardedAttachment(shard.lastFetchAttachment)
                .build();
        return new EncodedSection(shard.id, slot, header.toByteString(), null, true);
    }

    /** Encodes the {@code sections} of one decoded slot. Those of one range keep sharing their entry. */
    static List<EncodedSection> encodeSections(List<LogSection> sections) {
        Map<LogEntry, Integer> shardCountsByEdit = new IdentityHashMap<>();
        sections.stream()
                .filter(EncodedSection::isTableEdit)
                .forEach(section -> shardCountsByEdit.merge(section.getEntries(0), 1, Integer::sum));
        return sections.stream()
                .map(section -> isTableEdit(section)
                        ? new EncodedSection(
                                section.getShard(),
                                section.getSlot(),
                                section.toBuilder().clearEntries().build().toByteString(),
                                new SharedEntry(
                                        section.getEntries(0),
                                        requireNonNull(shardCountsByEdit.get(section.getEntries(0)))))
                        : new EncodedSection(section.getShard(), section.getSlot(), section.toByteString(), null))
                .toList();
    }

    private static boolean isTableEdit(LogSection section) {
        return section.getEntriesCount() == 1 && ShardLog.isTableEdit(section.getEntries(0));
    }

    long estimateMemoryBytes() {
        return OVERHEAD_BYTES
                + bytes.size()
                + (tableEdit == null
                        ? 0
                        : (long) HEAP_BYTES_PER_EDIT_BYTE
                                * tableEdit.entry().getSerializedSize()
                                / tableEdit.shardCount());
    }

    /**
     * Returns about how many bytes the owner receives and parses for this section.
     *
     * @param editIndexes the indexes of the response's table_edits, by identity
     */
    long addToResponse(LogResponse.Builder response, Map<LogEntry, Integer> editIndexes) {
        if (tableEdit == null) {
            response.addSections(bytes);
            return bytes.size();
        }
        boolean isNew = editIndexes.putIfAbsent(tableEdit.entry(), editIndexes.size()) == null;
        if (isNew) {
            response.addTableEdits(tableEdit.entry());
        }
        response.addSections(bytes.concat(LogSection.newBuilder()
                .setTableEditIndex(requireNonNull(editIndexes.get(tableEdit.entry())))
                .build()
                .toByteString()));
        return OVERHEAD_BYTES + bytes.size() + (isNew ? tableEdit.entry().getSerializedSize() : 0);
    }

    /** Returns a view of the sections of a fetch response, with their table edits. */
    static List<LogSection> parseSections(LogResponse response) {
        return Lists.transform(response.getSectionsList(), bytes -> {
            LogSection section = parseSection(bytes);
            return section.hasTableEditIndex()
                    ? section.toBuilder()
                            .addEntries(response.getTableEdits(section.getTableEditIndex()))
                            .clearTableEditIndex()
                            .build()
                    : section;
        });
    }

    /** The rows of the result alias {@code bytes}. */
    static LogSection parseSection(ByteString bytes) {
        CodedInputStream input = bytes.newCodedInput();
        input.enableAliasing(true);
        try {
            return LogSection.parseFrom(input);
        } catch (IOException error) {
            throw new UncheckedIOException(error);
        }
    }
}
