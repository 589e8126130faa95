/** The text and CSV formats of COPY. */
package io.mergepool.postgres.copy;
