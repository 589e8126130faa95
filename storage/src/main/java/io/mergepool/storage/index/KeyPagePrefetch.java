package io.mergepool.storage.index;

import io.mergepool.storage.file.BaseFile;
import io.mergepool.storage.file.SortedRun;
import java.util.ArrayList;
import java.util.List;

/**
 * Collects key searches that would each wait for the object store, and overlaps their requests: first those for the
 * Bloom filters, then those for the key pages that the filters do not rule out. For one thread.
 */
public final class KeyPagePrefetch {
    private record Search(BaseFile file, int pageIndex, byte[] key, int start, int end) {}

    private final List<Search> searches = new ArrayList<>();

    /** Announces {@link SortedRun#findRow} with the same arguments. */
    void addSearch(SortedRun run, int runPage, byte[] key, int start, int end) {
        if (run.isKeyPageRemote(runPage)) {
            BaseFile file = run.getFile(runPage);
            file.prefetchKeyFilter(run.getPageIndex(runPage));
            searches.add(new Search(file, run.getPageIndex(runPage), key, start, end));
        }
    }

    /** Waits for the Bloom filters and requests the key pages of the searches added since the last call. */
    void requestPages() {
        searches.forEach(
                search -> search.file.prefetchKeyPageForKey(search.pageIndex, search.key, search.start, search.end));
        searches.clear();
    }

    /** Announces a search for one key in all of {@code runs}. */
    public static void prefetchKey(List<SortedRun> runs, byte[] key) {
        KeyPagePrefetch prefetch = new KeyPagePrefetch();
        runs.forEach(run -> prefetch.addSearch(run, run.findPage(key, 0, key.length), key, 0, key.length));
        prefetch.requestPages();
    }
}
