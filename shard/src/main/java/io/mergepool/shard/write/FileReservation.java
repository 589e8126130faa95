package io.mergepool.shard.write;

import java.util.List;
import java.util.function.LongSupplier;

/** The sorted runs and the file metadata that a bulk commit is about to add to one shard, as a part of its tenant's share. */
public final class FileReservation {
    private final Backlog backlog;
    private final TenantUsage tenant;
    private BacklogSize neededSize = BacklogSize.ZERO;
    private BacklogSize reservedSize = BacklogSize.ZERO;

    FileReservation(Backlog backlog, TenantUsage tenant) {
        this.backlog = backlog;
        this.tenant = tenant;
    }

    public void setNeededSize(long runCount, long metadataBytes) {
        neededSize = new BacklogSize(0, 0, runCount, metadataBytes);
    }

    private BacklogSize computeMissingSize() {
        return neededSize.computeMaximum(reservedSize).subtractSize(reservedSize);
    }

    /**
     * Reserves what all of {@code reservations}, which have one tenant, still need. Otherwise it throws RETRY_LATER and reserves nothing.
     *
     * @param getReclaimableBytes returns the most metadata that merges can free
     */
    public static void reserveFiles(List<FileReservation> reservations, LongSupplier getReclaimableBytes) {
        FileReservation first = reservations.getFirst();
        first.backlog.checkNewFiles(
                first.tenant,
                reservations.stream()
                        .map(FileReservation::computeMissingSize)
                        .reduce(BacklogSize.ZERO, BacklogSize::addSize),
                getReclaimableBytes);
        reservations.forEach(reservation -> reservation.addSize(reservation.computeMissingSize()));
    }

    public void releaseFiles() {
        neededSize = BacklogSize.ZERO;
        addSize(BacklogSize.ZERO.subtractSize(reservedSize));
    }

    private void addSize(BacklogSize change) {
        reservedSize = reservedSize.addSize(change);
        backlog.addShareUsage(tenant, change);
        backlog.addLoadedKeyBytes(tenant, change.metadataBytes());
    }
}
