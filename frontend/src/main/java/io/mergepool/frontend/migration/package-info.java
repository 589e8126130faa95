/** Recognizes the statements of releases before format version 4. */
package io.mergepool.frontend.migration;
