/** The storage node role: connects the shard host, the query engine and the listeners. */
package io.mergepool.node;
