/** Moving rows between the nodes of a query, with flow control. */
package io.mergepool.query.exchange;
