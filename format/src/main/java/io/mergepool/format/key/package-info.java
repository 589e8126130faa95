/** Normalized keys, whose byte order is the key order, and partition ranges. */
package io.mergepool.format.key;
