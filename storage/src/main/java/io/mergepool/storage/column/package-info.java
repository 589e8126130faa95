/** Column pages in memory, which scans filter without unpacking. */
package io.mergepool.storage.column;
