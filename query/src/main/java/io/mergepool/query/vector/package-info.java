/** Batches of column vectors, and row buffers for operators. */
package io.mergepool.query.vector;
