/** Reading and writing base files, which are Parquet with a file index and a key index. */
package io.mergepool.format.parquet;
