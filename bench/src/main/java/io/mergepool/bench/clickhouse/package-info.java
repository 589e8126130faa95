/** {@code bench clickhouse}: a workload's load and checks on an embedded ClickHouse. */
package io.mergepool.bench.clickhouse;
