/** Resolves the names and types of parsed statements. */
package io.mergepool.sql.bind;
