/** The Java client: Flight SQL with batching, request ids, retries and failover. */
package io.mergepool.client;
