/** The execution of statements and ingests, and the fingerprints that identify their repeats. */
package io.mergepool.frontend.statement;
