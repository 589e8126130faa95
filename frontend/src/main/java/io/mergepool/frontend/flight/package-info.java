/** The handlers of Flight calls: authentication, memory reservations, streams and metadata. */
package io.mergepool.frontend.flight;
