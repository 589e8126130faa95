package io.mergepool.storage.scan;

import com.google.protobuf.ByteString;
import io.mergepool.format.batch.RowBatch;
import io.mergepool.format.vector.BytesVector;
import io.mergepool.format.vector.ColumnBuilder;
import io.mergepool.format.vector.ColumnVector;
import io.mergepool.protocol.ScanRequest;
import io.mergepool.storage.ShardSnapshot;
import io.mergepool.storage.cache.NonBlockingReads;
import io.mergepool.storage.file.BaseFile;
import io.mergepool.storage.file.SortedRun;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;

/** Reads the rows of a short lookup on a thread that must not block. */
public final class ResidentKeys {
    /** A larger page has large values, whose decompression takes milliseconds. */
    private static final int MAX_PAGE_BYTES = 2 << 20;

    private ResidentKeys() {}

    /** Copying and sending more takes over 0.1 ms. */
    private static final int MAX_RESULT_BYTES = 256 << 10;

    /**
     * Returns the rows of the keys of {@code request}, or nothing if they are large or reading them would block. The caller keeps
     * the snapshots.
     */
    public static Optional<List<RowBatch>> tryReadRows(List<ShardSnapshot> snapshots, ScanRequest request) {
        return areResident(snapshots, request.getKeysList())
                ? NonBlockingReads.tryRead(() -> readRows(snapshots, request))
                : Optional.empty();
    }

    private static List<RowBatch> readRows(List<ShardSnapshot> snapshots, ScanRequest request) {
        int remainingBytes = MAX_RESULT_BYTES;
        ScanContext context = new ScanContext(request, PageFilter.NONE, null, false, _ -> {});
        List<RowBatch> rows = new ArrayList<>();
        for (ScanSplit split : ScanSplits.listSplits(snapshots, request)) {
            for (Iterator<RowWindow> windows = split.readWindows(context); windows.hasNext(); ) {
                RowWindow window = windows.next();
                if (window.selectedCount > 0) {
                    List<ColumnVector> columns = new ArrayList<>(request.getColumnIndexesCount());
                    for (int columnIndex : request.getColumnIndexesList()) {
                        ColumnVector source = window.readColumn(columnIndex);
                        if (source instanceof BytesVector text && !text.isNull(0)) {
                            remainingBytes -= text.getEnd(0) - text.getStart(0);
                        }
                        if (remainingBytes < 0) {
                            NonBlockingReads.checkMayBlock();
                        }
                        ColumnBuilder copy = new ColumnBuilder(source instanceof BytesVector, 1);
                        copy.appendValue(source, 0);
                        columns.add(copy.build());
                    }
                    rows.add(new RowBatch(1, columns, null));
                }
            }
        }
        return rows;
    }

    /** Predicts whether every page that may have one of {@code keys} is in memory, indexed, resolved and small. Does not block. */
    private static boolean areResident(List<ShardSnapshot> snapshots, List<ByteString> keys) {
        for (ByteString key : keys) {
            byte[] data = key.toByteArray();
            for (ShardSnapshot snapshot : snapshots) {
                for (SortedRun run : snapshot.fileSet.runs) {
                    int runPage = run.findPage(data, 0, data.length);
                    if (runPage >= 0 && !isResident(run.getFile(runPage), run.getPageIndex(runPage))) {
                        return false;
                    }
                }
            }
        }
        return true;
    }

    private static boolean isResident(BaseFile file, int pageIndex) {
        return file.hasKeyIndex()
                && !file.unresolvedPages.containsPage(pageIndex)
                && file.reader.getPageLogicalBytes(pageIndex) <= MAX_PAGE_BYTES
                && file.prefetcher.isResident();
    }
}
