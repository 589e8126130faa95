/** Casts, SQL errors and operations on single values. */
package io.mergepool.query.value;
