/** The deduplication index, which recognizes repeated requests. */
package io.mergepool.shard.ledger;
