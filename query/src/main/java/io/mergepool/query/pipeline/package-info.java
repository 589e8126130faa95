/** Operators, sinks, and the pipelines that push batches through them. */
package io.mergepool.query.pipeline;
