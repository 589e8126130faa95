/** Window functions and their frames. */
package io.mergepool.query.window;
