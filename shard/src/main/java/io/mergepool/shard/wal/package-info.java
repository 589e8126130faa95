/** The group's commit log: leaders, admission, conflict detection and fetches. */
package io.mergepool.shard.wal;
