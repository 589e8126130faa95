package io.mergepool.node.membership;

import io.mergepool.common.SafetyRule;
import io.mergepool.protocol.GroupCatalog;
import io.mergepool.protocol.ReserveClaim;
import io.mergepool.protocol.ShardId;
import io.mergepool.shard.write.TakeoverReserve;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.function.Consumer;

/**
 * Moves one member's {@link ReserveClaim} toward the reserve that the group needs. A limit falls on the node first, and in the
 * catalog once the backlog is below it. It rises in the catalog first, as far as the other members' claims allow. Performs no I/O.
 * See journal/takeover-reserve.md.
 */
final class ReserveNegotiator {
    private final String nodeName;
    private final ReserveDemand demand = new ReserveDemand();

    private GroupCatalog catalog = GroupCatalog.getDefaultInstance();
    private ReserveClaims claims = new ReserveClaims(catalog);
    private TakeoverReserve reserve = TakeoverReserve.HALF;
    /** Those that this node would store. Computed on demand. */
    private Optional<Map<ShardId, String>> plannedSuccessorNames = Optional.empty();

    ReserveNegotiator(String nodeName) {
        this.nodeName = nodeName;
    }

    /** Returns the limits that the node must enforce as a member of a group of several. Not while an update is in flight. */
    TakeoverReserve applyCatalog(GroupCatalog newCatalog) {
        if (newCatalog.getVersion() != catalog.getVersion()) {
            catalog = newCatalog;
            claims = new ReserveClaims(catalog);
            plannedSuccessorNames = Optional.empty();
            ReserveClaim claim = claims.getClaim(nodeName);
            int targetPercent = claims.hasClaim(nodeName) ? claims.getTargetPercent() : ReserveClaims.DEFAULT_PERCENT;
            reserve = new TakeoverReserve(
                    Math.min(claim.getAdmissionPercent(), 100 - targetPercent),
                    Math.min(claim.getExposurePercent(), targetPercent),
                    Placement.listSuccessors(catalog, nodeName));
        }
        return reserve;
    }

    /** Returns whether {@link #planUpdate} has anything to decide, for a node whose backlog is {@code backlogFraction} of its bound. */
    boolean isActive(double backlogFraction) {
        return claims.canDivideBacklog(nodeName)
                && (catalog.getReserveClaimsCount() > 0 || ReserveDemand.isBusy(backlogFraction));
    }

    /**
     * Returns the change of the catalog that is due, which may run on any thread and on a later version.
     *
     * @param backlog measured after the node began to enforce the last result of {@link #applyCatalog}
     */
    Optional<Consumer<GroupCatalog.Builder>> planUpdate(ShardBacklogs backlog, long nowNanos) {
        Map<ShardId, String> successorNames =
                plannedSuccessorNames.orElseGet(() -> Placement.mayAddSuccessors(catalog.toBuilder())
                        ? Placement.planSuccessors(catalog, nodeName)
                        : reserve.successorNames());
        plannedSuccessorNames = Optional.of(successorNames);
        OptionalInt neededPercent = demand.computeNeededPercent(
                backlog.groupBySuccessor(successorNames), reserve.exposurePercent(), nowNanos);

        ReserveClaim previous = claims.getClaim(nodeName);
        ReserveClaim.Builder lowered = previous.toBuilder().clearRequestedPercent();
        if (neededPercent.isPresent()
                && (neededPercent.getAsInt() < ReserveClaims.DEFAULT_PERCENT
                        || claims.hasSmallerRequestOfOtherMember(nodeName))) {
            lowered.setRequestedPercent(neededPercent.getAsInt());
        }
        if (backlog.isComplete()) {
            lowered.setAdmissionPercent(lowerLimit(
                            previous.getAdmissionPercent(), reserve.admissionPercent(), backlog.computeTotalFraction()))
                    .setExposurePercent(lowerLimit(
                            previous.getExposurePercent(),
                            reserve.exposurePercent(),
                            backlog.computeExposedFraction(reserve.successorNames())));
        }
        boolean hadClaim = claims.hasClaim(nodeName);
        ReserveClaim next = raiseLimits(claims, lowered.build());
        boolean needsSuccessors = claims.getTargetPercent() < ReserveClaims.DEFAULT_PERCENT
                && (!hadClaim || !successorNames.equals(reserve.successorNames()));
        if (next.equals(previous) && !needsSuccessors) {
            return Optional.empty();
        }
        return Optional.of(builder -> storeClaim(builder, previous, hadClaim, lowered.build()));
    }

    private static int lowerLimit(int claimedPercent, int enforcedPercent, double usedFraction) {
        int usedPercent = ReserveDemand.STEP_PERCENT * (int) Math.ceil(100 * usedFraction / ReserveDemand.STEP_PERCENT);
        return SafetyRule.RESERVE_CLAIM_COVERS_BACKLOG.isEnforced()
                ? Math.clamp(usedPercent, enforcedPercent, claimedPercent)
                : enforcedPercent;
    }

    private ReserveClaim raiseLimits(ReserveClaims current, ReserveClaim claim) {
        int targetPercent = current.getTargetPercent();
        int admissionPercent = 100 - targetPercent;
        int exposurePercent = targetPercent;
        if (SafetyRule.RESERVE_CLAIM_FITS_BESIDE_OTHERS.isEnforced()) {
            admissionPercent = Math.min(
                    admissionPercent, current.computeRemainingPercent(nodeName, ReserveClaim::getExposurePercent));
            exposurePercent = Math.min(
                    exposurePercent, current.computeRemainingPercent(nodeName, ReserveClaim::getAdmissionPercent));
        }
        return claim.toBuilder()
                .setAdmissionPercent(Math.max(claim.getAdmissionPercent(), admissionPercent))
                .setExposurePercent(Math.max(claim.getExposurePercent(), exposurePercent))
                .build();
    }

    /** Does nothing if the claim is no longer {@code previous}, because all claims were cleared. */
    private void storeClaim(
            GroupCatalog.Builder builder, ReserveClaim previous, boolean hadClaim, ReserveClaim lowered) {
        ReserveClaims current = new ReserveClaims(builder);
        if (current.canDivideBacklog(nodeName)
                && current.hasClaim(nodeName) == hadClaim
                && current.getClaim(nodeName).equals(previous)) {
            ReserveClaims.putClaim(builder, lowered);
            ReserveClaims.putClaim(builder, raiseLimits(new ReserveClaims(builder), lowered));
            if (Placement.mayAddSuccessors(builder)) {
                Placement.addSuccessors(builder, nodeName);
            }
        }
    }
}
