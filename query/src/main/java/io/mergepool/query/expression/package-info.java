/** Typed expressions and the definitions of scalar functions. */
package io.mergepool.query.expression;
