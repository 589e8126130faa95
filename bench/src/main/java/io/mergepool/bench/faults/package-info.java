/** {@code bench faults}: a checked load under random process, network and disk faults. */
package io.mergepool.bench.faults;
