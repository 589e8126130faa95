/** Hash aggregation and its accumulators. */
package io.mergepool.query.aggregation;
