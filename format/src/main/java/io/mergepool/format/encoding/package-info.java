/** Bit packing, hashing and byte buffers for the codecs. */
package io.mergepool.format.encoding;
