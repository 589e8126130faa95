/** Searches of keys in the key indexes of base files. */
package io.mergepool.storage.index;
