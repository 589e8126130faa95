package io.mergepool.shard.write;

import io.mergepool.common.SafetyRule;
import io.mergepool.shard.write.BacklogSize.Unit;
import io.mergepool.shard.write.SuccessorBacklogs.ShardUsage;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * What the leaders of a node's log streams may add to its backlog without a grant. The streams get equal parts of what is available
 * below each limit, and none gets what another may still use. See docs/internals/commit-log.md#admission. Event loop only.
 */
public final class NodeCredit {
    /** One stream's part. Each <em>report</em> to its leader replaces the room of all its shards. */
    public final class StreamCredit {
        /** The parts that the last report has issued. */
        private final Map<ShareLimit, BacklogSize> reportedSizes = new HashMap<>();
        /** The rows that the leader had logged without a grant at the last confirmed report, and that had not arrived. */
        private final Map<ShareLimit, BacklogSize> unreceivedSizes = new HashMap<>();
        /** The most that the leader may add to the rows that have arrived. */
        private final Map<ShareLimit, BacklogSize> outstandingSizes = new HashMap<>();

        private long reportNumber;
        private long confirmedReportNumber;
        private Runnable pendingGrantCheck = () -> {};

        /** @param check releases the stream's pending grants for which {@link #exceedsLimit} holds */
        public void setPendingGrantCheck(Runnable check) {
            pendingGrantCheck = check;
        }

        /** Returns whether {@code grant}, which is reserved, takes its tenant above its share of a limit that is full. */
        public boolean exceedsLimit(ShardHeadroom.Grant grant) {
            return backlog.listLimits(grant.getUsage()).stream()
                    .anyMatch(limit -> BacklogSize.WRITTEN_UNITS.stream()
                            .anyMatch(unit -> limit.computeAvailableAmount(unit) < 0
                                    && limit.computeHeadroom(grant.getUsage().getTenant(), unit) < 0));
        }

        /**
         * Call it when rows have arrived, before any demand is judged. Their rooms did not allow for a later reservation or takeover,
         * and the sum must not stop the other tenants.
         */
        public void recordReceivedRows() {
            if (SafetyRule.PENDING_GRANT_YIELDS_TO_LOGGED_ROWS.isEnforced()) {
                activeStreams.forEach(stream -> stream.pendingGrantCheck.run());
            }
            if (roomVersion != backlog.getRoomVersion()) {
                roomVersion = backlog.getRoomVersion();
                lastStaleReportNumber = lastReportNumber;
                hasStaleRooms = SafetyRule.ROWS_OF_STALE_ROOM_COUNT_AS_INHERITED.isEnforced();
            }
            if (hasStaleRooms) {
                backlog.listAllLimits().forEach(ShareLimit::recordStaleRoomRows);
            }
        }

        /** Call it after the response to a report. Rooms are stale until every leader has replaced them, and what they had admitted fits. */
        public void checkStaleRooms() {
            hasStaleRooms = hasStaleRooms
                    && !(activeStreams.stream().allMatch(stream -> stream.confirmedReportNumber > lastStaleReportNumber)
                            && backlog.listAllLimits().stream()
                                    .allMatch(limit -> fitsInLimit(
                                            limit,
                                            sumOtherStreams(limit, lastStaleReportNumber)
                                                    .addSize(unreceivedSizes.getOrDefault(limit, BacklogSize.ZERO)))));
        }

        /** A stream is active while the node has a shard in it. */
        public void setActive(boolean isActive) {
            if (isActive) {
                activeStreams.add(this);
            } else {
                activeStreams.remove(this);
                unreceivedSizes.clear();
                outstandingSizes.clear();
            }
        }

        public void beginReport() {
            reportedSizes.clear();
            reportNumber = ++lastReportNumber;
        }

        /** Until a shard's first report, the leader uses the room of its former owner. */
        void recordFirstRoom() {
            backlog.invalidateRooms();
        }

        /** Returns the rows and bytes that the leader may add to {@code shard}, if it adds nothing to the node's other shards. */
        BacklogSize computeRoom(ShardUsage shard) {
            double rowCount = Double.MAX_VALUE;
            double bytes = Double.MAX_VALUE;
            for (ShareLimit limit : backlog.listLimits(shard)) {
                BacklogSize part = reportedSizes.computeIfAbsent(limit, this::issuePart);
                rowCount = Math.min(rowCount, computeRoom(shard.getTenant(), limit, part, Unit.ROWS));
                bytes = Math.min(bytes, computeRoom(shard.getTenant(), limit, part, Unit.BYTES));
            }
            return rowCount < 1 || bytes < 1 ? BacklogSize.ZERO : new BacklogSize((long) rowCount, (long) bytes, 0);
        }

        /** The leader counts only rows and bytes, so the other units reduce those in proportion. */
        private double computeRoom(TenantUsage tenant, ShareLimit limit, BacklogSize part, Unit unit) {
            double room = ShareLimit.computeHeadroom(0, part.getAmount(unit));
            for (Unit limitedUnit : limit.getUnits()) {
                if (limitedUnit == unit || !BacklogSize.WRITTEN_UNITS.contains(limitedUnit)) {
                    double headroom = backlog.computeHeadroom(limit, tenant, limitedUnit, BacklogSize.ZERO);
                    double scale = (double) limit.getLimit().getAmount(unit)
                            / limit.getLimit().getAmount(limitedUnit);
                    room = Math.min(room, headroom * scale);
                }
            }
            return room;
        }

        private BacklogSize issuePart(ShareLimit limit) {
            BacklogSize othersSize = sumOtherStreams(limit, Long.MAX_VALUE);
            BacklogSize part = BacklogSize.createSize(unit -> {
                double amount = limit.computeAvailableAmount(unit);
                return (long) Math.max(
                        0,
                        SafetyRule.STREAMS_DIVIDE_ROOM.isEnforced()
                                ? Math.min(amount / activeStreams.size(), amount - othersSize.getAmount(unit))
                                : amount);
            });
            outstandingSizes.merge(limit, part, BacklogSize::computeMaximum);
            return part;
        }

        /** Returns what the other leaders may add. Of one that has confirmed a report after {@code lastNumber}, only what it had logged. */
        private BacklogSize sumOtherStreams(ShareLimit limit, long lastNumber) {
            BacklogSize size = BacklogSize.ZERO;
            for (StreamCredit other : activeStreams) {
                if (!other.equals(this)) {
                    size = size.addSize(
                            (other.confirmedReportNumber > lastNumber ? other.unreceivedSizes : other.outstandingSizes)
                                    .getOrDefault(limit, BacklogSize.ZERO));
                }
            }
            return size;
        }

        /**
         * Call it when the leader has answered the last report.
         *
         * @param isStored whether the earlier rooms have ended for its successors too
         */
        public void confirmReport(List<ShardHeadroom.Grant> unreceivedRows, boolean isStored) {
            unreceivedSizes.clear();
            for (ShardHeadroom.Grant rows : unreceivedRows) {
                backlog.listLimits(rows.getUsage())
                        .forEach(limit -> unreceivedSizes.merge(limit, rows.getSize(), BacklogSize::addSize));
            }
            if (isStored) {
                confirmedReportNumber = reportNumber;
                outstandingSizes.clear();
                outstandingSizes.putAll(reportedSizes);
            }
            unreceivedSizes.forEach((limit, size) -> outstandingSizes.merge(limit, size, BacklogSize::computeMaximum));
        }

        /** Returns the number of the last report to any leader. Later ones exclude what is reserved now. */
        public long getLastReportNumber() {
            return lastReportNumber;
        }

        /** Returns whether {@code grants}, which were reserved after report {@code lastNumber}, fit beside what other leaders may add. */
        public boolean fitsBesideOtherStreams(List<ShardHeadroom.Grant> grants, long lastNumber) {
            return grants.stream()
                    .flatMap(grant -> backlog.listLimits(grant.getUsage()).stream())
                    .distinct()
                    .allMatch(limit -> fitsInLimit(limit, sumOtherStreams(limit, lastNumber)));
        }

        private static boolean fitsInLimit(ShareLimit limit, BacklogSize size) {
            return BacklogSize.WRITTEN_UNITS.stream()
                    .allMatch(unit -> size.getAmount(unit) <= Math.max(0, limit.computeAvailableAmount(unit)));
        }

        /** Returns the most rows that the leader may have logged without a grant, beyond those that have arrived. */
        public long getOutstandingRowCount() {
            return outstandingSizes
                    .getOrDefault(backlog.getAdmissionLimit(), BacklogSize.ZERO)
                    .rowCount();
        }
    }

    private final Backlog backlog;
    private final Set<StreamCredit> activeStreams = new LinkedHashSet<>();
    private long lastReportNumber;
    private long roomVersion;

    /** The reports up to this one may precede {@link #roomVersion}. */
    private long lastStaleReportNumber;

    /** Whether rows may still arrive that were logged under the rooms of those reports, or of a former owner. */
    private boolean hasStaleRooms;

    public NodeCredit(Backlog backlog) {
        this.backlog = backlog;
    }

    /** Thread-safe. The stream is not yet active. */
    public StreamCredit createStreamCredit() {
        return new StreamCredit();
    }
}
