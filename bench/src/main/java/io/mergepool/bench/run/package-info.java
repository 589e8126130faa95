/** {@code bench run}, {@code bench search} and {@code demo}: a workload's cluster, events, limits and report. */
package io.mergepool.bench.run;
