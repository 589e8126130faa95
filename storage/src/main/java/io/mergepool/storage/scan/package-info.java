/** Scans of a snapshot, in storage order or key order. */
package io.mergepool.storage.scan;
