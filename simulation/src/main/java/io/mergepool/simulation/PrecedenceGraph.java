package io.mergepool.simulation;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

/** The constraints on the order of a tenant's operations. They are strictly serializable only if the graph has no cycle. */
final class PrecedenceGraph {
    /** Follows every operation that had ended when it began. */
    final class Operation {
        private final int index = operations.size();
        private final String description;
        private final BitSet endedPredecessors = (BitSet) endedOperations.clone();
        private final BitSet predecessors = (BitSet) endedOperations.clone();

        private Operation(String description) {
            this.description = description;
        }

        void addPredecessor(Operation other) {
            predecessors.set(other.index);
        }

        boolean beganAfter(Operation other) {
            return endedPredecessors.get(other.index);
        }

        /** Call it as soon as a client knows that the operation has taken effect. */
        void markEnded() {
            endedOperations.set(index);
        }

        @Override
        public String toString() {
            return description;
        }
    }

    private final List<Operation> operations = new ArrayList<>();
    private final BitSet endedOperations = new BitSet();

    Operation beginOperation(String description) {
        operations.add(new Operation(description));
        return operations.getLast();
    }

    /** Returns operations that each precede the next, and the last the first. It is empty if there is no cycle. */
    List<Operation> findCycle() {
        BitSet unordered = new BitSet();
        unordered.set(0, operations.size());
        for (int previousCount = -1; previousCount != unordered.cardinality(); ) {
            previousCount = unordered.cardinality();
            for (Operation operation : operations) {
                if (!operation.predecessors.intersects(unordered)) {
                    unordered.clear(operation.index);
                }
            }
        }
        // Each remaining operation has a remaining predecessor, so this path reaches one of its own elements.
        List<Operation> path = new ArrayList<>();
        for (int index = unordered.nextSetBit(0); index >= 0; ) {
            Operation operation = operations.get(index);
            if (path.contains(operation)) {
                return path.subList(path.indexOf(operation), path.size()).reversed();
            }
            path.add(operation);
            index = operation.predecessors.stream()
                    .filter(unordered::get)
                    .findFirst()
                    .orElseThrow();
        }
        return path;
    }
}
