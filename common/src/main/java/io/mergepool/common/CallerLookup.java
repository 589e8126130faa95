package io.mergepool.common;

import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Tells a listener whose resources a call uses, before any service has seen it. It grants no access, and must not block. */
public interface CallerLookup {
    /** For a listener whose callers are all trusted. */
    CallerLookup TRUSTED = _ -> Optional.of("");

    /** Returns a name for the owner of {@code token}, or nothing if this process does not know the token. */
    Optional<String> findCallerName(@Nullable String token);

    /** Knows the admin token and the cluster secret, under a name that no tenant can have. */
    static CallerLookup fromSecrets(Secrets secrets) {
        return token -> secrets.acceptsClusterSecret(token) || secrets.acceptsAdminToken(token)
                ? Optional.of("(cluster)")
                : Optional.empty();
    }
}
