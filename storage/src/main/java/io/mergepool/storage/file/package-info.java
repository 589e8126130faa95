/** A shard's open base files, their sorted runs and their pins. */
package io.mergepool.storage.file;
