/** {@code bench merge}: the CPU time of one merge attempt on local files. */
package io.mergepool.bench.merge;
