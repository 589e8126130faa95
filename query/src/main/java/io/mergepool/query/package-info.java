/** The query engine's entry points, and the change sets and read sets of statements. */
package io.mergepool.query;
