/** The index of keys, replicated with Apache Ratis. */
package io.mergepool.blobserver.raft;
