/** The bitmaps that hide superseded rows, and their history for snapshots. */
package io.mergepool.storage.visibility;
