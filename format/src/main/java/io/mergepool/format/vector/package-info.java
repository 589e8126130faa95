/** Decoded column values and their builders. */
package io.mergepool.format.vector;
