/** Sorting, with and without a limit. */
package io.mergepool.query.sort;
