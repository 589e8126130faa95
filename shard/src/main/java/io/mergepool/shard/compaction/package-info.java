/** The merge policy, and a job's states from its selection to its install. */
package io.mergepool.shard.compaction;
