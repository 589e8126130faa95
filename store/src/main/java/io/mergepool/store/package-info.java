/** The object store interface, its S3 client with retries and hedging, and leases. */
package io.mergepool.store;
