/** {@code bench fairness} and {@code bench region}: the scheduler under synthetic jobs. */
package io.mergepool.bench.pool;
