package io.mergepool.storage.file;

import com.google.common.collect.Lists;
import io.mergepool.format.TableSchema;
import io.mergepool.protocol.FileKind;
import io.mergepool.protocol.FileMetadata;
import io.mergepool.storage.cache.FileCache;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;

/** Estimates the heap size of base files before they are opened: their footers, page directories and bitmaps. */
public final class BaseFileMemory {
    private static final int CONCURRENT_READ_COUNT = 16;

    private BaseFileMemory() {}

    /** @param keyBytes the total length of the page keys and of the file's key bounds */
    static long estimateBytes(long columnCount, long pageCount, long keyBytes, long rowCount) {
        return 2048
                + columnCount * (192 + 64 * pageCount)
                + (pageCount + 2) * 48
                + KeyMemory.COPY_COUNT * keyBytes
                + rowCount / Byte.SIZE;
    }

    /** Returns the size of the base files among {@code files}. It is too low for one that {@link #lacksPageCount}. */
    public static long estimateFileBytes(Collection<FileMetadata> files) {
        return files.stream()
                .filter(file -> file.getKind() == FileKind.BASE)
                .mapToLong(file -> estimateBytes(
                        file.getColumnCount(),
                        file.getPageCount(),
                        file.getPageKeyBytes()
                                + file.getMinKey().size()
                                + file.getMaxKey().size(),
                        file.getRowCount()))
                .sum();
    }

    /** Returns whether {@code file} is a base file from before format version 5 whose pages no claim has counted. */
    public static boolean lacksPageCount(FileMetadata file) {
        return file.getKind() == FileKind.BASE && file.getPageCount() == 0;
    }

    /** Returns {@code files} with all that {@link #estimateFileBytes} needs. Blocks, and has one file open at a time. */
    public static List<FileMetadata> addPageCounts(List<FileMetadata> files, TableSchema schema, FileCache cache) {
        List<FileMetadata> result = new ArrayList<>();
        for (List<FileMetadata> group : Lists.partition(files, CONCURRENT_READ_COUNT)) {
            group.stream()
                    .filter(BaseFileMemory::lacksPageCount)
                    .forEach(file -> FilePrefetcher.prefetchMetadata(file, schema, cache));
            group.forEach(file -> result.add(lacksPageCount(file) ? addPageCount(file, schema, cache) : file));
        }
        return result;
    }

    private static FileMetadata addPageCount(FileMetadata metadata, TableSchema schema, FileCache cache) {
        BaseFile file = BaseFile.open(metadata, schema, 0, cache);
        try {
            return metadata.toBuilder()
                    .setPageCount(file.reader.getPageCount())
                    .setColumnCount(file.reader.countStoredTableColumns())
                    .setPageKeyBytes(file.pageFirstKeys.stream()
                            .mapToLong(key -> key.length)
                            .sum())
                    .build();
        } finally {
            file.close();
        }
    }
}
