/** The S3 listener: request authentication, decoding and operations. */
package io.mergepool.blobserver.s3;
