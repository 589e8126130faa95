/** What all roles share: errors, secrets, TLS, listeners, metrics, backoff and safety rules. */
package io.mergepool.common;
