/** The key index of a base file: its encoding and its search. */
package io.mergepool.format.index;
