/** Table schemas and column types, and the byte sources from which files are read. */
package io.mergepool.format;
