/** Writing, reading and repairing the replicas of object bodies. */
package io.mergepool.blobserver.replica;
