package io.mergepool.memory;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Queue;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** One tenant fills its share of 640 MiB with writes of 8 MiB. */
class ShareClaimTest {
    private static final long MIB = 1 << 20;
    private static final long CAPACITY_BYTES = 960 * MIB;
    private static final long PIECE_BYTES = 4 * MIB;

    private long nowNanos;
    private final MemoryManager manager =
            new MemoryManager(CAPACITY_BYTES, CAPACITY_BYTES, () -> 0, () -> 0, () -> nowNanos, Runnable::run);
    private final Queue<MemoryReservation> smallWrites = new ArrayDeque<>();
    private MemoryUse use = MemoryUse.INGEST;

    private MemoryReservation createWrite(MemoryManager request) {
        MemoryReservation write = request.createReservation("shop", use);
        write.setMinYieldingBytes(1);
        return write;
    }

    private MemoryReservation createWrite() {
        return createWrite(manager);
    }

    private void fillShare() {
        for (MemoryReservation write = createWrite(); write.tryReserveBytes(2 * PIECE_BYTES); write = createWrite()) {
            smallWrites.add(write);
        }
    }

    /** Ends the two oldest small writes. */
    private void advanceTime(Duration duration) {
        nowNanos += duration.toNanos();
        smallWrites.remove().close();
        smallWrites.remove().close();
    }

    /** The small writes take whatever is free after each piece. Returns false, with nothing reserved, if {@code write} is refused. */
    private boolean tryGrowWrite(MemoryManager request, MemoryReservation write, long sizeBytes) {
        while (write.getUsedBytes() < sizeBytes) {
            if (!write.tryReserveBytes(PIECE_BYTES)) {
                write.close();
                request.setCollectsRows(false);
                return false;
            }
            request.setCollectsRows(true);
            fillShare();
        }
        return true;
    }

    private MemoryReservation awaitAdmission(MemoryManager request, long sizeBytes) {
        for (int attemptIndex = 0; attemptIndex < 200; attemptIndex++) {
            fillShare();
            advanceTime(Duration.ofMillis(100));
            MemoryReservation write = createWrite(request);
            if (tryGrowWrite(request, write, sizeBytes)) {
                return write;
            }
        }
        throw new AssertionError("The write was refused 200 times: sizeBytes=" + sizeBytes);
    }

    @ParameterizedTest
    @EnumSource(names = {"INGEST", "NETWORK"})
    void admitsWriteThatGrowsPieceByPiece(MemoryUse writeUse) {
        use = writeUse;

        assertThat(awaitAdmission(manager.createRequestView(), 400 * MIB).getUsedBytes())
                .isEqualTo(400 * MIB);
    }

    @Test
    void keepsClaimWhileWriteStagesItsRows() {
        MemoryManager request = manager.createRequestView();
        MemoryReservation write = awaitAdmission(request, 128 * MIB);

        for (int uploadIndex = 0; uploadIndex < 60; uploadIndex++) {
            write.setBytes(48 * MIB);
            advanceTime(Duration.ofSeconds(1));
            fillShare();
            assertThat(tryGrowWrite(request, write, 80 * MIB)).isTrue();
        }
    }

    /** Returns with the share full, apart from the claim of a write that is not repeated. */
    private void abandonRefusedWrite() {
        fillShare();
        assertThat(createWrite().tryReserveBytes(100 * MIB)).isFalse();
        smallWrites.forEach(MemoryReservation::close);
        fillShare();
        assertThat(manager.getReservedBytes(use)).isBetween(320 * MIB, 360 * MIB);
    }

    @Test
    void endsClaimAfterItsTimeout() {
        abandonRefusedWrite();

        for (long second = 0; second < ShareClaim.TIMEOUT.toSeconds(); second++) {
            nowNanos += Duration.ofSeconds(1).toNanos();
            fillShare();
        }

        assertThat(manager.getReservedBytes(use)).isEqualTo(640 * MIB);
    }

    @Test
    void refusesNoQueryAndNoOtherTenant() {
        abandonRefusedWrite();

        assertThat(manager.createReservation("shop", MemoryUse.INGEST).tryReserveBytes(MIB / 2))
                .isTrue();
        assertThat(manager.createReservation("shop", MemoryUse.STATEMENT).tryReserveBytes(PIECE_BYTES))
                .isTrue();
        assertThat(manager.createReservation("other", MemoryUse.INGEST).tryReserveBytes(400 * MIB))
                .isTrue();
    }

    @Test
    void claimsNothingThatOtherWritesCannotRelease() {
        manager.createReservation("shop", MemoryUse.STATEMENT).reserveBytes(560 * MIB);
        assertThat(createWrite().tryReserveBytes(100 * MIB)).isFalse();

        fillShare();

        assertThat(manager.getReservedBytes(use)).isEqualTo(80 * MIB);
    }

    @Test
    void admitsOneWriteAtATimeBesideIdleTransactions() {
        createWrite().reserveBytes(600 * MIB);

        for (int attemptIndex = 0; attemptIndex < 10; attemptIndex++) {
            assertThat(createWrite().tryReserveBytes(100 * MIB)).isFalse();
            try (MemoryReservation write = createWrite()) {
                assertThat(write.tryReserveBytes(2 * PIECE_BYTES)).isTrue();
            }
        }
    }
}
