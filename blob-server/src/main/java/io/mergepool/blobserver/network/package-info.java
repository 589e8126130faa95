/** The connections between blob servers, and the check that they belong to one service. */
package io.mergepool.blobserver.network;
