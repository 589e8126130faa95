package io.mergepool.blobserver;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Lists;
import io.mergepool.common.ErrorCode;
import io.mergepool.common.MergepoolException;
import io.mergepool.store.ObjectChecksums;
import io.mergepool.store.ObjectStore;
import io.mergepool.store.ObjectStore.ObjectAttributes;
import io.mergepool.store.ObjectStore.ObjectSummary;
import io.mergepool.store.ObjectStore.StoredObject;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What every {@link ObjectStore} must do. Each test uses its own key prefix. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
@Timeout(120)
public abstract class ObjectStoreContract {
    private static final int RACING_WRITER_COUNT = 8;

    private int writeCount;

    abstract ObjectStore getStore();

    /** Returns how many requests the client has sent again, as it does after a stall or a change of leader. */
    long getRetransmissionCount() {
        return 0;
    }

    static ByteBuffer encodeText(String text) {
        return ByteBuffer.wrap(text.getBytes(StandardCharsets.UTF_8));
    }

    public static byte[] createBytes(int length) {
        byte[] bytes = new byte[length];
        new Random(length).nextBytes(bytes);
        return bytes;
    }

    static String readText(ObjectStore store, String key) {
        return new String(store.get(key).join().orElseThrow().body(), StandardCharsets.UTF_8);
    }

    static void assertFails(CompletableFuture<?> request, ErrorCode expectedCode) {
        assertThatThrownBy(request::join)
                .matches(error -> MergepoolException.hasCode(error, expectedCode), "has code " + expectedCode);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 4096, 65_537, 1 << 20, (1 << 20) + 1, 5_000_000})
    void returnsWrittenBytesAndChecksum(int length) {
        byte[] bytes = createBytes(length);
        getStore().put("size/" + length, ByteBuffer.wrap(bytes)).join();

        assertThat(Arrays.mismatch(
                        getStore().get("size/" + length).join().orElseThrow().body(), bytes))
                .isEqualTo(-1);
        assertThat(getStore().getAttributes("size/" + length).join())
                .contains(new ObjectAttributes(
                        length,
                        ObjectChecksums.compute(ByteBuffer.wrap(bytes)),
                        getStore().get("size/" + length).join().orElseThrow().etag()));
    }

    @Test
    void writesOnlyRemainingBytesAndKeepsPosition() {
        ByteBuffer body = ByteBuffer.allocateDirect(6)
                .put(encodeText("abcdef"))
                .position(2)
                .limit(5);
        getStore().put("slice", body).join();

        assertThat(readText(getStore(), "slice")).isEqualTo("cde");
        assertThat(body.position()).isEqualTo(2);
    }

    @Test
    void reportsMissingKey() {
        assertThat(getStore().get("missing").join()).isEmpty();
        assertThat(getStore().getAttributes("missing").join()).isEmpty();
        assertFails(getStore().getRange("missing", 0, 1), ErrorCode.NOT_FOUND);
        assertFails(getStore().getRange("missing", 0, 0), ErrorCode.NOT_FOUND);
    }

    @Test
    void readsExactRanges() {
        byte[] bytes = createBytes(3_000_000);
        getStore().put("range", ByteBuffer.wrap(bytes)).join();

        int[][] ranges = {{0, 1}, {5, 0}, {65_535, 2}, {1_000_000, 1_500_000}, {2_999_999, 1}, {0, 3_000_000}};
        for (int[] range : ranges) {
            byte[] expected = Arrays.copyOfRange(bytes, range[0], range[0] + range[1]);
            assertThat(Arrays.mismatch(
                            getStore().getRange("range", range[0], range[1]).join(), expected))
                    .isEqualTo(-1);
        }
        assertFails(getStore().getRange("range", 2_999_999, 2), ErrorCode.INVALID_ARGUMENT);
        assertFails(getStore().getRange("range", 3_000_000, 1), ErrorCode.INVALID_ARGUMENT);
        assertFails(getStore().getRange("range", -1, 1), ErrorCode.INVALID_ARGUMENT);
    }

    @Test
    void rangeHasEtagOfItsObject() {
        for (int sizeBytes : new int[] {100, 200}) {
            getStore().put("replaced", ByteBuffer.wrap(createBytes(sizeBytes))).join();
            assertThat(getStore()
                            .getRangeWithEtag("replaced", 5, 10, byte[]::new)
                            .join()
                            .etag())
                    .isEqualTo(getStore()
                            .getAttributes("replaced")
                            .join()
                            .orElseThrow()
                            .etag());
        }
    }

    @Test
    void appliesConditions() {
        String firstEtag = findOnlyWinner("condition", 1, body -> getStore().putIfAbsent("condition", body));
        assertThat(getStore().putIfAbsent("condition", encodeText("2")).join()).isEmpty();
        String secondEtag = findOnlyWinner("condition", 1, body -> getStore().putIfMatch("condition", body, firstEtag));
        assertThat(getStore()
                        .putIfMatch("condition", encodeText("4"), firstEtag)
                        .join())
                .isEmpty();

        assertThat(getStore().get("condition").join().map(StoredObject::etag)).contains(secondEtag);
        assertThat(readText(getStore(), "condition")).startsWith("write ");
    }

    @Test
    void failsIfMatchOnMissingKey() {
        assertThat(putIfMatchAfterDelete()).isEmpty();
        assertThat(getStore().get("deleted").join()).isEmpty();
    }

    Optional<String> putIfMatchAfterDelete() {
        String etag = findOnlyWinner("deleted", 1, body -> getStore().putIfAbsent("deleted", body));
        getStore().delete(List.of("deleted")).join();
        return getStore().putIfMatch("deleted", encodeText("2"), etag).join();
    }

    @Test
    void admitsOneOfRacingConditionalWrites() {
        for (int round = 0; round < 10; round++) {
            String key = "race/" + round;
            String etag =
                    findOnlyWinner(key, RACING_WRITER_COUNT, body -> getStore().putIfAbsent(key, body));
            findOnlyWinner(key, RACING_WRITER_COUNT, body -> getStore().putIfMatch(key, body, etag));
        }
    }

    /**
     * Starts {@code writerCount} writes with distinct bodies, expects exactly one to be stored, and returns its ETag.
     * Only that write may report success. It must do so unless a retransmission can have failed against the original.
     */
    private String findOnlyWinner(
            String key, int writerCount, Function<ByteBuffer, CompletableFuture<Optional<String>>> write) {
        long initialRetransmissionCount = getRetransmissionCount();
        Map<String, CompletableFuture<Optional<String>>> writesByText = new HashMap<>();
        for (int index = 0; index < writerCount; index++) {
            String text = "write " + ++writeCount;
            writesByText.put(text, write.apply(encodeText(text)));
        }
        Map<String, String> etagsByText = new HashMap<>();
        writesByText.forEach((text, result) -> result.join().ifPresent(etag -> etagsByText.put(text, etag)));

        StoredObject stored = getStore().get(key).join().orElseThrow();
        String storedText = new String(stored.body(), StandardCharsets.UTF_8);
        assertThat(writesByText).containsKey(storedText);
        if (!etagsByText.isEmpty() || getRetransmissionCount() == initialRetransmissionCount) {
            assertThat(etagsByText).isEqualTo(Map.of(storedText, stored.etag()));
        }
        return stored.etag();
    }

    @Test
    void listsAndDeletesMoreKeysThanOnePage() {
        List<String> keys =
                IntStream.range(0, 1_005).mapToObj("page/%04d"::formatted).toList();
        Stream.concat(keys.stream(), Stream.of("pagd", "page0"))
                .map(key -> getStore().put(key, encodeText("xy")))
                .toList()
                .forEach(CompletableFuture::join);

        assertThat(getStore().list("page/").join()).isEqualTo(Lists.transform(keys, key -> new ObjectSummary(key, 2)));

        List<String> deletedKeys = new ArrayList<>(keys.subList(1, keys.size()));
        deletedKeys.add("page/never-written");
        getStore().delete(deletedKeys).join();
        getStore().delete(List.of()).join();
        assertThat(getStore().list("page/").join()).containsExactly(new ObjectSummary("page/0000", 2));
    }

    @Test
    void preservesSpecialCharactersAndListsInUtf8Order() {
        List<String> keys = Stream.of("a b", "a%2Fb", "a&<b>\"'", "a+b", "a;b=c?d#e", "é", "\uFF21", "😀")
                .map(name -> "text/" + name)
                .toList();
        keys.forEach(key -> getStore().put(key, encodeText(key)).join());

        assertThat(getStore().list("text/").join())
                .extracting(ObjectSummary::key)
                .isEqualTo(keys);
        assertThat(getStore().list("text/a+").join())
                .extracting(ObjectSummary::key)
                .containsExactly("text/a+b");
        keys.forEach(key -> assertThat(readText(getStore(), key)).isEqualTo(key));
        getStore().delete(keys).join();
        assertThat(getStore().list("text/").join()).isEmpty();
    }
}
