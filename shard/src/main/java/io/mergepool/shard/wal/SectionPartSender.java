package io.mergepool.shard.wal;

import com.google.protobuf.ByteString;
import io.mergepool.protocol.LogFetch;
import io.mergepool.protocol.LogResponse;
import io.mergepool.protocol.SectionPart;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * Selects the one part of a large section that the response to a fetch carries. An owner has one fetch in flight, so a whole section
 * would delay the reads and the credit of all its other shards. See journal/large-records-in-the-log.md.
 */
final class SectionPartSender {
    private final SectionPart receivedPart;
    private final int partBytes;
    private final long maxSectionBytes;
    private @Nullable EncodedSection selectedSection;

    /** @param maxSectionBytes a larger section is sent whole */
    SectionPartSender(LogFetch fetch, int partBytes, long maxSectionBytes) {
        this.receivedPart = fetch.getReceivedPart();
        this.partBytes = partBytes;
        this.maxSectionBytes = maxSectionBytes;
    }

    /** Returns whether {@code section} travels in parts. The one that the owner has begun goes first, and then the oldest. */
    boolean offerSection(EncodedSection section) {
        int sizeBytes = section.bytes().size();
        if (sizeBytes <= partBytes || sizeBytes > maxSectionBytes || section.tableEdit() != null) {
            return false;
        }
        if (selectedSection == null
                || isPartlyReceived(section)
                || (!isPartlyReceived(selectedSection) && section.slot() < selectedSection.slot())) {
            selectedSection = section;
        }
        return true;
    }

    private boolean isPartlyReceived(EncodedSection section) {
        return section.bytes().size() == receivedPart.getSectionBytes()
                && section.slot() == receivedPart.getSlot()
                && section.shard().equals(receivedPart.getShard());
    }

    void addPart(LogResponse.Builder response) {
        if (selectedSection == null) {
            return;
        }
        ByteString bytes = selectedSection.bytes();
        int startOffset = isPartlyReceived(selectedSection) ? receivedPart.getEndOffset() : 0;
        int endOffset = startOffset + Math.min(partBytes, bytes.size() - startOffset);
        response.getSectionPartBuilder()
                .setShard(selectedSection.shard())
                .setSlot(selectedSection.slot())
                .setSectionBytes(bytes.size())
                .setEndOffset(endOffset)
                .setData(bytes.substring(startOffset, endOffset))
                .setSectionChecksum(endOffset == bytes.size() ? computeChecksum(bytes) : 0);
    }

    static int computeChecksum(ByteString bytes) {
        CRC32C checksum = new CRC32C();
        bytes.asReadOnlyByteBufferList().forEach(checksum::update);
        return (int) checksum.getValue();
    }
}
