package io.mergepool.node.membership;

import com.google.common.collect.Maps;
import io.mergepool.protocol.CatalogTable;
import io.mergepool.protocol.GroupCatalog;
import io.mergepool.protocol.GroupCatalogOrBuilder;
import io.mergepool.protocol.GroupMember;
import io.mergepool.protocol.ReserveClaim;
import java.util.List;
import java.util.Map;
import java.util.function.ToIntFunction;

/**
 * The members' claims on each other's backlog bounds, in one version of the catalog. Its invariant is that one member's admission
 * and any other's exposure add up to at most 100%. Immutable.
 */
public final class ReserveClaims {
    /** The admission and the exposure of every member while none asks for a smaller reserve. */
    static final int DEFAULT_PERCENT = 50;

    private final List<String> memberNames;
    private final Map<String, ReserveClaim> claimsByName;
    private final int maxAdmissionPercent;

    ReserveClaims(GroupCatalogOrBuilder catalog) {
        memberNames = new BrokenLinks(catalog)
                .listConnectedMembers().stream().map(GroupMember::getNodeName).toList();
        claimsByName = Maps.uniqueIndex(catalog.getReserveClaimsList(), ReserveClaim::getNodeName);
        maxAdmissionPercent = claimsByName.values().stream()
                .mapToInt(ReserveClaim::getAdmissionPercent)
                .reduce(DEFAULT_PERCENT, Math::max);
    }

    /**
     * Removes all claims and successors once none is in use, a member with a claim is lost, or only two members are left. The lost
     * backlog then fills the reserve anyway. Call it after that member's shards have been assigned.
     */
    public static void clearObsoleteClaims(GroupCatalog.Builder catalog) {
        if (catalog.getReserveClaimsCount() == 0) {
            return;
        }
        ReserveClaims claims = new ReserveClaims(catalog);
        if (!claims.claimsByName.keySet().stream().allMatch(claims::canDivideBacklog)
                || claims.claimsByName.values().stream()
                        .allMatch(claim -> claim.equals(createClaim(claim.getNodeName(), DEFAULT_PERCENT)))) {
            catalog.clearReserveClaims();
            catalog.getTablesBuilderList().forEach(CatalogTable.Builder::clearSuccessorNames);
        }
    }

    private static ReserveClaim createClaim(String nodeName, int exposurePercent) {
        return ReserveClaim.newBuilder()
                .setNodeName(nodeName)
                .setAdmissionPercent(DEFAULT_PERCENT)
                .setExposurePercent(exposurePercent)
                .build();
    }

    /** Returns whether {@code nodeName} is a connected member whose shards could go to several others. */
    boolean canDivideBacklog(String nodeName) {
        return memberNames.size() > 2 && memberNames.contains(nodeName);
    }

    boolean hasClaim(String nodeName) {
        return claimsByName.containsKey(nodeName);
    }

    /** A member without a stored claim, such as a new one, has the exposure that the others leave, and keeps them from admitting more. */
    ReserveClaim getClaim(String nodeName) {
        return claimsByName.getOrDefault(nodeName, createClaim(nodeName, 100 - maxAdmissionPercent));
    }

    /** Returns the reserve toward which all members move their claims: the largest that one has requested. */
    int getTargetPercent() {
        return claimsByName.values().stream()
                .filter(ReserveClaim::hasRequestedPercent)
                .mapToInt(ReserveClaim::getRequestedPercent)
                .max()
                .orElse(DEFAULT_PERCENT);
    }

    boolean hasSmallerRequestOfOtherMember(String nodeName) {
        return claimsByName.values().stream()
                .anyMatch(claim -> !claim.getNodeName().equals(nodeName)
                        && claim.hasRequestedPercent()
                        && claim.getRequestedPercent() < DEFAULT_PERCENT);
    }

    /** Returns the percentage that the highest {@code getPercent} of any other member leaves. */
    int computeRemainingPercent(String nodeName, ToIntFunction<ReserveClaim> getPercent) {
        return 100
                - memberNames.stream()
                        .filter(name -> !name.equals(nodeName))
                        .mapToInt(name -> getPercent.applyAsInt(getClaim(name)))
                        .max()
                        .orElse(DEFAULT_PERCENT);
    }

    static void putClaim(GroupCatalog.Builder catalog, ReserveClaim claim) {
        for (int index = 0; index < catalog.getReserveClaimsCount(); index++) {
            if (catalog.getReserveClaims(index).getNodeName().equals(claim.getNodeName())) {
                catalog.setReserveClaims(index, claim);
                return;
            }
        }
        catalog.addReserveClaims(claim);
    }
}
