package io.mergepool.query.execution;

import io.mergepool.query.aggregation.SummaryCache;
import io.mergepool.storage.scan.ColumnPageCache;

/** The caches that the queries of one node share. */
record QueryCaches(ColumnPageCache pages, SummaryCache summaries) {}
