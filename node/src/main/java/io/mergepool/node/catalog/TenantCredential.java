package io.mergepool.node.catalog;

import com.google.protobuf.ByteString;
import io.mergepool.common.ErrorCode;
import io.mergepool.common.MergepoolException;

/** The tenant and token with which a call began. A revoked token never becomes valid again. */
public record TenantCredential(String tenantName, long tenantId, ByteString tokenHash) {
    /** Is valid in no catalog. */
    public static final TenantCredential NONE = new TenantCredential("", 0, ByteString.EMPTY);

    public void checkToken(CatalogSnapshot snapshot) {
        if (snapshot.findCredential(tokenHash).filter(this::equals).isEmpty()) {
            throw new MergepoolException(
                    ErrorCode.UNAUTHENTICATED,
                    "The token of tenant %s was rotated, or the tenant deleted, during the call".formatted(tenantName));
        }
    }
}
