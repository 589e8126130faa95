/** Node leases, manifests, and the claim and release of a shard. */
package io.mergepool.shard.ownership;
