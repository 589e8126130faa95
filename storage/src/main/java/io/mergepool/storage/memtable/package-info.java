/** The rows that no merge has covered, in memory. */
package io.mergepool.storage.memtable;
