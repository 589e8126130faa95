package io.mergepool.format.encoding;

import static org.assertj.core.api.Assertions.assertThat;

import com.github.luben.zstd.Zstd;
import io.airlift.compress.v3.zstd.ZstdJavaDecompressor;
import java.util.Arrays;
import java.util.Random;
import java.util.function.IntSupplier;
import org.junit.jupiter.api.Test;

class HuffmanEncoderTest {
    private static final int PREFIX_BYTES = 5;

    private final Random random = new Random(1);
    private final HuffmanEncoder encoder = new HuffmanEncoder();

    @Test
    void twoDecodersRestoreTextOfChangingLengthsAndDistributions() {
        for (int round = 0; round < 200; round++) {
            int firstSymbol = random.nextInt(127);
            int symbolCount = 2 + random.nextInt(127 - firstSymbol);
            double skew = 1 + 7 * random.nextDouble();
            int length = round % 40 == 0 ? HuffmanEncoder.MAX_TEXT_BYTES - round / 40 : 1024 + random.nextInt(3000);

            assertRoundTrip(createText(
                    length, () -> firstSymbol + (int) (symbolCount * Math.pow(random.nextDouble(), skew))));
        }
    }

    @Test
    void limitsCodesOfExponentiallyRareCharactersToElevenBits() {
        byte[] text = createText(60_000, () -> Integer.numberOfTrailingZeros(random.nextInt()));
        for (int symbol = 0; symbol < 128; symbol++) {
            text[1000 + symbol] = (byte) symbol;
        }

        assertThat(assertRoundTrip(text)).isLessThan(text.length * 3 / 10);
    }

    @Test
    void replacesCodeThatLacksOneCharacter() {
        for (int index : new int[] {0, 63, 500, 1025, 4099}) {
            byte[] text = createText(4100, () -> 'a' + random.nextInt(16));
            assertRoundTrip(text);
            text[index] = (byte) ('A' + index % 26);
            assertRoundTrip(text);
        }
    }

    @Test
    void replacesCodeThatNoLongerFitsTheText() {
        assertRoundTrip(
                createText(8000, () -> random.nextInt(50) == 0 ? '0' + random.nextInt(4) : 'a' + random.nextInt(2)));

        int frameLength = assertRoundTrip(createText(8000, () -> '0' + random.nextInt(4)));

        assertThat(frameLength).isLessThan(8000 * 3 / 10);
    }

    @Test
    void rejectsTextThatIsShortOrConstantOrNotAscii() {
        assertRejected(createText(2000, () -> 'a'));
        assertRejected(createText(1023, () -> 'a' + random.nextInt(16)));
        for (int index : new int[] {0, 63, 500, 1025, 4099}) {
            byte[] text = createText(4100, () -> 'a' + random.nextInt(16));
            assertRoundTrip(text);
            text[index] |= Byte.MIN_VALUE;
            assertRejected(text);
        }
    }

    private static byte[] createText(int length, IntSupplier symbols) {
        byte[] text = new byte[length];
        for (int index = 0; index < length; index++) {
            text[index] = (byte) symbols.getAsInt();
        }
        return text;
    }

    private void assertRejected(byte[] text) {
        ByteOutput output = new ByteOutput(0);
        assertThat(encoder.encodeFrame(text, 0, text.length, output)).isFalse();
        assertThat(output.getSize()).isZero();
    }

    /** Returns the frame's length. */
    private int assertRoundTrip(byte[] text) {
        byte[] input = new byte[PREFIX_BYTES + text.length];
        System.arraycopy(text, 0, input, PREFIX_BYTES, text.length);
        ByteOutput output = new ByteOutput(0);
        output.writeBytes(input, 0, PREFIX_BYTES);

        assertThat(encoder.encodeFrame(input, PREFIX_BYTES, input.length, output))
                .isTrue();

        byte[] frame = Arrays.copyOfRange(output.getData(), PREFIX_BYTES, output.getSize());
        byte[] restored = new byte[text.length];
        new ZstdJavaDecompressor().decompress(frame, 0, frame.length, restored, 0, restored.length);
        assertThat(restored).isEqualTo(text);
        assertThat(Zstd.decompress(frame, text.length)).isEqualTo(text);
        assertThat(Zstd.getFrameContentSize(frame)).isEqualTo(text.length);
        return frame.length;
    }
}
