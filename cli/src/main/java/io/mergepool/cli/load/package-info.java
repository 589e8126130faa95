/** Parsing CSV, JSON Lines and Parquet files into rows of a table, for {@code load}. */
package io.mergepool.cli.load;
