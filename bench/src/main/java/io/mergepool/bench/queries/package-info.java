/** {@code bench queries}: TPC-H and dashboard queries, timed and compared with DuckDB. */
package io.mergepool.bench.queries;
