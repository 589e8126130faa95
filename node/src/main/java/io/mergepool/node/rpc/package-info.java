/** The gRPC transport of a storage node: threads, peer identity and fragmented messages. */
package io.mergepool.node.rpc;
