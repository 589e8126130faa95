package io.mergepool.query;

import io.mergepool.format.batch.RowBatch;

/** Validated rows that have every column of {@code table}. */
public record TableRows(TableDefinition table, RowBatch rows) {}
