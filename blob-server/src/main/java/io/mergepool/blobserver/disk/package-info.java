/** A blob server's data directory and the checksummed object bodies in it. */
package io.mergepool.blobserver.disk;
