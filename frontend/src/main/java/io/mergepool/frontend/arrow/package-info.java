/** Conversion between Arrow messages and row batches. */
package io.mergepool.frontend.arrow;
