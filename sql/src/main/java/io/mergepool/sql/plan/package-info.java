/** The planner's result, and its text for {@code EXPLAIN}. */
package io.mergepool.sql.plan;
