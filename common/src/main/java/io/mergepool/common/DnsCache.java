package io.mergepool.common;

import java.security.Security;

/** The process-wide caches of host name lookups. */
public final class DnsCache {
    private static final String TTL_SECONDS = "1";

    private DnsCache() {}

    /**
     * Shortens the caches from up to 30 s, because a restarted peer, such as a Pod, may have a new address under its name. Call
     * it before the first lookup.
     */
    public static void shortenTtl() {
        Security.setProperty("networkaddress.cache.ttl", TTL_SECONDS);
        Security.setProperty("networkaddress.cache.negative.ttl", TTL_SECONDS);
        // gRPC has a cache of its own, and reads this name as a system property.
        System.setProperty("networkaddress.cache.ttl", TTL_SECONDS);
    }
}
