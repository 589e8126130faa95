package io.mergepool.storage.scan;

import com.google.protobuf.ByteString;
import io.mergepool.storage.ShardSnapshot;
import io.mergepool.storage.file.BaseFile;
import io.mergepool.storage.file.SortedRun;
import java.util.List;

/** Predicts whether a lookup is short enough for a thread that must not block. */
public final class ResidentKeys {
    /** A larger page has large values, whose decompression takes milliseconds. */
    private static final int MAX_PAGE_BYTES = 2 << 20;

    private ResidentKeys() {}

    /** Returns whether every page that may have one of {@code keys} is in memory, indexed, resolved and small. Does not block. */
    public static boolean areResident(List<ShardSnapshot> snapshots, List<ByteString> keys) {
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
