/** A shard's path from the log to its delta files, and the backlog's accounting. */
package io.mergepool.shard.write;
