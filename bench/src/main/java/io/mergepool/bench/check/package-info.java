/** The reference copy that never compacts, and the comparison of recorded answers with it. */
package io.mergepool.bench.check;
