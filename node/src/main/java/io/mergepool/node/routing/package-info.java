/** Sending writes to the log's leader, and operations to the owners of shards. */
package io.mergepool.node.routing;
