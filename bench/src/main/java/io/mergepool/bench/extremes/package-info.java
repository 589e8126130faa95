/** {@code bench extremes}: one tenant's largest legal requests beside another tenant's checked load. */
package io.mergepool.bench.extremes;
