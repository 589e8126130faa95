/** Decorrelation, pushdown and join ordering. */
package io.mergepool.sql.optimize;
