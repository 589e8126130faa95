/** The {@code bench} command and the options that its benchmarks share. */
package io.mergepool.bench;
