/** Vectorized evaluation of expressions. */
package io.mergepool.query.evaluator;
