/** Deletion of the objects that no manifest, query or attempt refers to. */
package io.mergepool.shard.gc;
