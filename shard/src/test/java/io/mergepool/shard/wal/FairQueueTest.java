package io.mergepool.shard.wal;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class FairQueueTest {
    private record Element(String tenantName, int index, long cost) {}

    private final FairQueue<Element> queue = new FairQueue<>(Element::tenantName, Element::cost);

    private void addElements(String tenantName, int count, long cost) {
        IntStream.range(0, count).forEach(index -> queue.addElement(new Element(tenantName, index, cost)));
    }

    private List<String> removeElements(int count) {
        return Stream.generate(queue::removeFirst)
                .limit(count)
                .map(element -> element.tenantName() + element.index())
                .toList();
    }

    @Test
    void tenantsGetEqualCostsAndKeepTheirOrder() {
        addElements("a", 100, 30);
        addElements("b", 100, 10);

        assertThat(removeElements(8)).containsExactly("b0", "b1", "a0", "b2", "b3", "b4", "a1", "b5");
    }

    @Test
    void newTenantGetsNoCreditForItsIdleTime() {
        addElements("a", 100, 1);
        removeElements(50);
        addElements("b", 100, 1);

        assertThat(removeElements(4)).containsExactly("a50", "b0", "a51", "b1");
    }

    @Test
    void tenantKeepsItsDueTimeWhenItsFirstElementIsRemoved() {
        addElements("a", 2, 4);
        addElements("b", 100, 1);
        removeElements(3);

        queue.removeElement(new Element("a", 0, 4));

        assertThat(removeElements(2)).containsExactly("a1", "b3");
    }

    @Test
    void holdsAnElementOnce() {
        addElements("a", 2, 1);
        addElements("a", 2, 1);
        queue.removeElement(new Element("a", 1, 1));

        assertThat(removeElements(1)).containsExactly("a0");
        assertThat(queue.isEmpty()).isTrue();
    }
}
