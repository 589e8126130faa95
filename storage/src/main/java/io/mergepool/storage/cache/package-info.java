/** The block cache of base files on a node's disk. */
package io.mergepool.storage.cache;
