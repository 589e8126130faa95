/** {@code bench isolation}: the latency of a node with a full backlog against that of one without. */
package io.mergepool.bench.isolation;
