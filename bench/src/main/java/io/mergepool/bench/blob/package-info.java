/** {@code bench blob}: the store requests of a sale, against the blob service alone. */
package io.mergepool.bench.blob;
