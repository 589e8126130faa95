package io.mergepool.merge;

import io.mergepool.format.parquet.BaseFileReader;
import io.mergepool.format.parquet.BaseFileReader.ByteRange;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Requests a remote base file ahead of the merge. After the metadata it requests segments: consecutive pages of one row
 * group, with one range for each column unless the ranges are adjacent.
 */
final class ReadAhead {
    private static final int MAX_WHOLE_FILE_BYTES = 1 << 20;
    /** Metadata takes under 1/256 of a typical file. */
    private static final int TAIL_FRACTION_SHIFT = 8;

    private static final int MIN_TAIL_BYTES = 64 << 10;

    private record Segment(int endPage, long sizeBytes, List<Long> rangeOffsets) {}

    private final RemoteFile file;
    private final int columnCount;
    private final long tailOffset;
    private final Deque<Segment> segments = new ArrayDeque<>();
    private @Nullable CompletableFuture<byte[]> tail;
    private long requestedBytes;
    private int nextPage;
    private int lastGroupIndex = -1;

    ReadAhead(RemoteFile file, int columnCount) {
        this.file = file;
        this.columnCount = columnCount;
        long size = file.getSize();
        this.tailOffset = size <= MAX_WHOLE_FILE_BYTES ? 0 : size - MIN_TAIL_BYTES - (size >> TAIL_FRACTION_SHIFT);
    }

    /** Returns the file's size if it is read in one request, and otherwise 0. */
    long getWholeFileBytes() {
        return tailOffset == 0 ? file.getSize() : 0;
    }

    /** Requests the end of the file, once, and returns whether it has arrived. */
    boolean requestMetadata() {
        if (tail == null) {
            tail = file.requestRange(tailOffset, Math.toIntExact(file.getSize() - tailOffset));
        }
        return tail.isDone();
    }

    /** Releases the segments before {@code currentPage} and requests more until budgetBytes are held. */
    void requestPages(BaseFileReader reader, int currentPage, long segmentBytes, long budgetBytes) {
        if (tailOffset == 0) {
            return;
        }
        if (lastGroupIndex < 0) {
            file.releaseRange(tailOffset);
        }
        while (!segments.isEmpty() && segments.getFirst().endPage <= currentPage) {
            Segment segment = segments.removeFirst();
            segment.rangeOffsets.forEach(file::releaseRange);
            requestedBytes -= segment.sizeBytes;
        }
        nextPage = Math.max(nextPage, currentPage);
        while (nextPage < reader.getPageCount() && requestedBytes < budgetBytes) {
            requestSegment(reader, segmentBytes);
        }
    }

    /** Requests every page before {@code endPage}, whatever the budget. */
    void requirePages(BaseFileReader reader, int endPage, long segmentBytes) {
        while (tailOffset > 0 && nextPage < endPage) {
            requestSegment(reader, segmentBytes);
        }
    }

    private void requestSegment(BaseFileReader reader, long segmentBytes) {
        int groupIndex = reader.findRowGroupOfPage(nextPage);
        int endPage = nextPage;
        long sizeBytes = 0;
        while (endPage < reader.getRowGroupFirstPage(groupIndex + 1) && sizeBytes < segmentBytes) {
            for (int columnIndex = 0; columnIndex < columnCount; columnIndex++) {
                sizeBytes +=
                        reader.getPagesRange(columnIndex, endPage, endPage + 1).length();
            }
            endPage++;
        }
        List<ByteRange> ranges = new ArrayList<>();
        for (int columnIndex = 0; columnIndex < columnCount; columnIndex++) {
            if (groupIndex != lastGroupIndex) {
                addRange(ranges, reader.getDictionaryRange(columnIndex, groupIndex));
            }
            addRange(ranges, reader.getPagesRange(columnIndex, nextPage, endPage));
        }
        for (ByteRange range : ranges) {
            var _ = file.requestRange(range.offset(), range.length());
        }
        segments.addLast(new Segment(
                endPage, sizeBytes, ranges.stream().map(ByteRange::offset).toList()));
        requestedBytes += sizeBytes;
        nextPage = endPage;
        lastGroupIndex = groupIndex;
    }

    private static void addRange(List<ByteRange> ranges, ByteRange range) {
        if (!ranges.isEmpty() && ranges.getLast().offset() + ranges.getLast().length() == range.offset()) {
            ByteRange previous = ranges.removeLast();
            ranges.add(new ByteRange(previous.offset(), previous.length() + range.length()));
        } else if (range.length() > 0) {
            ranges.add(range);
        }
    }
}
