/** Running a query on the owners of its shards, and repeating it when they change. */
package io.mergepool.node.query;
