/** The SQL parser and its syntax trees. */
package io.mergepool.sql.parse;
