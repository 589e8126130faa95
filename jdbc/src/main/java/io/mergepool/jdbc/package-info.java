/** The driver for {@code jdbc:mergepool:} URLs, which wraps Arrow's and transfers every value exactly or throws. */
package io.mergepool.jdbc;
