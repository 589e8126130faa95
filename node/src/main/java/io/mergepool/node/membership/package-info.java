/** The members of a node group, their failure detection, and the placement of shards. */
package io.mergepool.node.membership;
