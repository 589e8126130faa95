/** The shard host: a node's state machines for the log, ownership, merges and garbage collection. */
package io.mergepool.shard;
