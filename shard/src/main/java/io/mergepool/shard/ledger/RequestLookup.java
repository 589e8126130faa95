package io.mergepool.shard.ledger;

import io.mergepool.protocol.LedgerRun;
import io.mergepool.protocol.ProducerState;
import java.util.List;

/** One request, and what the runs that were searched for it so far contain. */
public final class RequestLookup {
    /** The search for one key in a list of runs that may change meanwhile. */
    static final class RunSearch {
        final long key;
        List<LedgerRun> searchedRuns = List.of();
        long value = LedgerRuns.ABSENT;

        RunSearch(long key) {
            this.key = key;
        }
    }

    final RunSearch producerSearch;
    final RunSearch requestSearch;
    private final ProducerState request;

    public RequestLookup(ProducerState request) {
        this.request = request;
        this.producerSearch = new RunSearch(request.getProducerHash());
        this.requestSearch = new RunSearch(request.getRequestHash());
    }

    public ProducerState getRequest() {
        return request;
    }
}
