/** The blob server role: a replicated store with the subset of the S3 API that the other roles use. */
package io.mergepool.blobserver;
