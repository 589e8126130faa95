/** Row batches, their encoding, and delta files. */
package io.mergepool.format.batch;
