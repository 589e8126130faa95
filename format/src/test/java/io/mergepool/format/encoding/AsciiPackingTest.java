package io.mergepool.format.encoding;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.Random;
import org.junit.jupiter.api.Test;

class AsciiPackingTest {
    private static final int PREFIX_BYTES = 3;

    private static ByteOutput writeAfterPrefix(byte[] text) {
        ByteOutput output = new ByteOutput(0);
        output.writeBytes(new byte[] {-1, -1, -1}, 0, PREFIX_BYTES);
        output.writeBytes(text, 0, text.length);
        return output;
    }

    @Test
    void restoresTextOfEveryLengthAtTheEndOfItsArray() {
        Random random = new Random(1);
        for (int length = 0; length < 400; length++) {
            byte[] text = new byte[length];
            for (int index = 0; index < length; index++) {
                text[index] = (byte) random.nextInt(128);
            }
            ByteOutput output = writeAfterPrefix(text);

            assertThat(AsciiPacking.packTail(output, PREFIX_BYTES)).isTrue();

            assertThat(output.getSize()).isEqualTo(PREFIX_BYTES + Math.ceilDiv(7 * length, 8));
            byte[] restored = new byte[length];
            AsciiPacking.unpack(output.toByteArray(), PREFIX_BYTES, restored, 0, length);
            assertThat(restored).isEqualTo(text);
        }
    }

    @Test
    void leavesTextWithAnyOtherByteUnchanged() {
        for (int index = 0; index < 19; index++) {
            byte[] text = new byte[19];
            text[index] = (byte) 0x80;
            ByteOutput output = writeAfterPrefix(text);

            assertThat(AsciiPacking.packTail(output, PREFIX_BYTES)).isFalse();

            assertThat(Arrays.copyOfRange(output.getData(), PREFIX_BYTES, output.getSize()))
                    .isEqualTo(text);
        }
    }
}
