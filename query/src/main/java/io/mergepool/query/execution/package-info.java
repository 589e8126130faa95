/** The part of a query that one node runs, and the encoding of plans. */
package io.mergepool.query.execution;
