/** The open-loop generator of a workload's writes and queries. */
package io.mergepool.bench.load;
