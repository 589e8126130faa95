/** One shard's rows on its owner: writes, snapshots and installs. */
package io.mergepool.storage;
