/** The merge kernel: sorts delta files and merges them with base files into new base files. */
package io.mergepool.merge;
