package io.mergepool.shard.wal;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.mergepool.common.SafetyRule;
import io.mergepool.memory.MemoryManager;
import io.mergepool.memory.MemoryReservation;
import io.mergepool.memory.MemoryUse;
import io.mergepool.protocol.FetchPosition;
import io.mergepool.protocol.LogFetch;
import io.mergepool.protocol.LogResponse;
import io.mergepool.protocol.ShardId;
import io.mergepool.testsupport.DetectsRemoval;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class SectionPartTest {
    private static final int PART_BYTES = 4;
    private static final EncodedSection OLDER = createSection(0, 5, "0123456789");
    private static final EncodedSection NEWER = createSection(1, 7, "abcdefgh");

    private final MemoryReservation memory = new MemoryManager(1 << 20, 1 << 20, Runnable::run)
            .createReservation(MemoryManager.NO_TENANT, MemoryUse.LOG);
    private final SectionPartReceiver receiver = new SectionPartReceiver(memory);

    private static EncodedSection createSection(int shardIndex, long slot, String content) {
        return new EncodedSection(
                ShardId.newBuilder().setShardIndex(shardIndex).build(), slot, ByteString.copyFromUtf8(content), null);
    }

    private LogResponse fetchPart(EncodedSection... sections) {
        LogFetch.Builder fetch = LogFetch.newBuilder();
        receiver.addReceivedPart(fetch);
        SectionPartSender sender = new SectionPartSender(fetch.build(), PART_BYTES, 100);
        LogResponse.Builder response = LogResponse.newBuilder();
        for (EncodedSection section : sections) {
            assertThat(sender.offerSection(section)).isTrue();
            fetch.addPositions(FetchPosition.newBuilder().setShard(section.shard()));
            response.addEndSlots(section.slot());
        }
        sender.addPart(response);
        return receiver.completeResponse(fetch.getPositionsList(), response.build());
    }

    private List<ByteString> fetchParts(int partCount, EncodedSection... sections) {
        return Stream.generate(() -> fetchPart(sections))
                .limit(partCount)
                .flatMap(response -> response.getSectionsList().stream())
                .toList();
    }

    @Test
    void advancesOnlyTheOldestSectionsShardWithItsLastPart() {
        assertThat(fetchPart(NEWER, OLDER).getEndSlotsList()).containsExactly(7L, 5L);
        assertThat(fetchPart(NEWER, OLDER).getEndSlotsList()).containsExactly(7L, 5L);
        assertThat(memory.getUsedBytes()).isEqualTo(OLDER.bytes().size());

        LogResponse response = fetchPart(NEWER, OLDER);

        assertThat(response.getEndSlotsList()).containsExactly(7L, 6L);
        assertThat(response.getSectionsList()).containsExactly(OLDER.bytes());
        assertThat(memory.getUsedBytes()).isZero();
    }

    @Test
    void finishesBegunSectionBeforeAnOlderOne() {
        fetchPart(NEWER);

        assertThat(fetchPart(OLDER, NEWER).getSectionsList()).containsExactly(NEWER.bytes());
    }

    @Test
    void restartsAfterResponseWithoutPartAndAfterRemovalOfShard() {
        fetchPart(NEWER);
        fetchPart();
        assertThat(memory.getUsedBytes()).isZero();
        assertThat(fetchParts(1, NEWER)).isEmpty();
        receiver.removeShard(NEWER.shard());
        assertThat(memory.getUsedBytes()).isZero();

        assertThat(fetchParts(2, NEWER)).containsExactly(NEWER.bytes());
    }

    @DetectsRemoval(SafetyRule.SECTION_PARTS_MATCH_CHECKSUM)
    void joinsNoPartsOfDifferentEncodings() {
        EncodedSection reordered = createSection(1, 7, "ghabcdef");
        fetchPart(NEWER);

        assertThat(fetchParts(3, reordered)).containsExactly(reordered.bytes());
    }
}
