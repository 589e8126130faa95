package io.mergepool.sql.optimize;

import static java.util.Objects.requireNonNull;

import io.mergepool.query.expression.Expression.ColumnReference;
import io.mergepool.query.plan.JoinKind;
import io.mergepool.sql.relation.Relation;
import io.mergepool.sql.relation.Relations;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the tree of a group of inner joins with the least estimated cost: by dynamic programming over the subsets of
 * a few inputs, and greedily for many. Joins without an equality come last.
 */
final class JoinOrderer {
    private static final int MAX_EXHAUSTIVE_INPUT_COUNT = 9;

    /** A greedy step compares about this many joins, starting with those of the smallest trees. */
    private static final int GREEDY_CANDIDATE_COUNT = 64;

    /** The cost of a row that is sent to other nodes and hashed, relative to one that probes or is returned. */
    private static final double BUILD_ROW_COST = 6;

    private final JoinGraph graph;
    private final List<Relation> inputs;
    private final CardinalityEstimator estimator;
    private final double[] rowCounts;
    private final double[] classValueCounts;
    private final List<Selectivity> selectivities = new ArrayList<>();

    /** A factor on the row count of a join that has all of {@code inputIndexes} and one of {@code partnerIndexes}. */
    private record Selectivity(BitSet inputIndexes, BitSet partnerIndexes, double factor) {}

    /** @param neighborIndexes the inputs that share an equality with one of {@code inputIndexes} */
    private record Tree(
            BitSet inputIndexes, BitSet neighborIndexes, List<Tree> children, double rowCount, double cost) {}

    JoinOrderer(JoinGraph graph, List<Relation> inputs, CardinalityEstimator estimator) {
        this.graph = graph;
        this.inputs = inputs;
        this.estimator = estimator;
        rowCounts = inputs.stream().mapToDouble(estimator::estimateRows).toArray();
        classValueCounts = graph.getClasses().stream()
                .mapToDouble(this::estimateValueCount)
                .toArray();
        for (JoinGraph.Edge edge : graph.getEdges()) {
            selectivities.add(new Selectivity(
                    edge.inputIndexes(), edge.inputIndexes(), CardinalityEstimator.DEFAULT_SELECTIVITY));
        }
        Set<BitSet> correctedClasses = new HashSet<>();
        for (int index = 0; index < inputs.size(); index++) {
            correctForCompositeKey(index, correctedClasses);
        }
    }

    private double estimateValueCount(JoinGraph.EquivalenceClass equivalenceClass) {
        double largestRowCount = equivalenceClass.inputIndexes().stream()
                .mapToDouble(index -> rowCounts[index])
                .max()
                .orElseThrow();
        return estimator.estimateJoinValues(
                equivalenceClass.membersByInputIndex().values(), largestRowCount);
    }

    /** The columns of a composite foreign key are not independent: together they match one row or group. */
    private void correctForCompositeKey(int inputIndex, Set<BitSet> correctedClasses) {
        Relation input = inputs.get(inputIndex);
        while (input instanceof Relation.Filter
                || input instanceof Relation.Compute
                || input instanceof Relation.Shared) {
            input = input.getInputs().getFirst();
        }
        List<ColumnReference> key = switch (input) {
            case Relation.Scan scan -> CardinalityEstimator.getKeyColumns(scan);
            case Relation.Aggregate aggregate -> aggregate.groups();
            default -> List.of();
        };
        BitSet classIndexes = new BitSet();
        BitSet partnerIndexes = new BitSet();
        partnerIndexes.set(0, inputs.size());
        partnerIndexes.clear(inputIndex);
        double valueCount = 1;
        for (int classIndex = 0; classIndex < classValueCounts.length; classIndex++) {
            JoinGraph.EquivalenceClass equivalenceClass = graph.getClasses().get(classIndex);
            if (equivalenceClass.membersByInputIndex().get(inputIndex) instanceof ColumnReference column
                    && key.contains(column)) {
                classIndexes.set(classIndex);
                partnerIndexes.and(equivalenceClass.inputIndexes());
                valueCount *= classValueCounts[classIndex];
            }
        }
        if (key.size() > 1 && classIndexes.cardinality() == key.size() && correctedClasses.add(classIndexes)) {
            selectivities.add(new Selectivity(
                    createSingleton(inputIndex), partnerIndexes, valueCount / estimator.estimateRows(input)));
        }
    }

    Relation orderJoins() {
        List<Tree> trees = new ArrayList<>();
        for (int index = 0; index < inputs.size(); index++) {
            BitSet neighborIndexes = new BitSet();
            for (JoinGraph.EquivalenceClass equivalenceClass : graph.getClasses()) {
                if (equivalenceClass.inputIndexes().get(index)) {
                    neighborIndexes.or(equivalenceClass.inputIndexes());
                }
            }
            trees.add(new Tree(createSingleton(index), neighborIndexes, List.of(), rowCounts[index], 0));
        }
        Tree best = trees.size() <= MAX_EXHAUSTIVE_INPUT_COUNT ? searchExhaustively(trees) : null;
        return buildRelation(best != null ? best : searchGreedily(trees));
    }

    /** Returns null if equalities do not connect all inputs. */
    private @Nullable Tree searchExhaustively(List<Tree> leaves) {
        @Nullable Tree[] bestByMask = new Tree[1 << leaves.size()];
        for (int mask = 1; mask < bestByMask.length; mask++) {
            Tree best = Integer.bitCount(mask) == 1 ? leaves.get(Integer.numberOfTrailingZeros(mask)) : null;
            for (int subset = (mask - 1) & mask; subset > (mask ^ subset); subset = (subset - 1) & mask) {
                Tree left = bestByMask[subset];
                Tree right = bestByMask[mask ^ subset];
                if (left != null
                        && right != null
                        && areConnected(left, right)
                        && (best == null || computeCost(left, right, best.rowCount()) < best.cost())) {
                    best = joinTrees(left, right);
                }
            }
            bestByMask[mask] = best;
        }
        return bestByMask[bestByMask.length - 1];
    }

    private Tree searchGreedily(List<Tree> trees) {
        while (trees.size() > 1) {
            trees.sort(Comparator.comparingDouble(Tree::rowCount));
            Tree connectedJoin = findSmallestJoin(trees, true);
            Tree best = connectedJoin != null ? connectedJoin : requireNonNull(findSmallestJoin(trees, false));
            trees.removeIf(tree -> tree.inputIndexes().intersects(best.inputIndexes()));
            trees.add(best);
        }
        return trees.getFirst();
    }

    private @Nullable Tree findSmallestJoin(List<Tree> trees, boolean requiresEquality) {
        Tree best = null;
        int candidateCount = 0;
        for (int leftIndex = 0; leftIndex < trees.size() && candidateCount < GREEDY_CANDIDATE_COUNT; leftIndex++) {
            for (int rightIndex = leftIndex + 1; rightIndex < trees.size(); rightIndex++) {
                if (!requiresEquality || areConnected(trees.get(leftIndex), trees.get(rightIndex))) {
                    candidateCount++;
                    Tree join = joinTrees(trees.get(leftIndex), trees.get(rightIndex));
                    best = best == null || join.rowCount() < best.rowCount() ? join : best;
                }
            }
        }
        return best;
    }

    private static boolean areConnected(Tree left, Tree right) {
        return left.neighborIndexes().intersects(right.inputIndexes());
    }

    private Tree joinTrees(Tree left, Tree right) {
        BitSet inputIndexes = uniteSets(left.inputIndexes(), right.inputIndexes());
        double rowCount = estimateRows(inputIndexes);
        return new Tree(
                inputIndexes,
                uniteSets(left.neighborIndexes(), right.neighborIndexes()),
                List.of(left, right),
                rowCount,
                computeCost(left, right, rowCount));
    }

    private static double computeCost(Tree left, Tree right, double rowCount) {
        return left.cost()
                + right.cost()
                + rowCount
                + Math.max(left.rowCount(), right.rowCount())
                + BUILD_ROW_COST * Math.min(left.rowCount(), right.rowCount());
    }

    /** Sums logarithms, since the product of many row counts overflows. */
    private double estimateRows(BitSet inputIndexes) {
        double logarithm = 0;
        for (int index = inputIndexes.nextSetBit(0); index >= 0; index = inputIndexes.nextSetBit(index + 1)) {
            logarithm += Math.log(rowCounts[index]);
        }
        for (int classIndex = 0; classIndex < classValueCounts.length; classIndex++) {
            BitSet classInputs = graph.getClasses().get(classIndex).inputIndexes();
            if (classInputs.intersects(inputIndexes)) {
                BitSet joinedInputs = (BitSet) classInputs.clone();
                joinedInputs.and(inputIndexes);
                logarithm -= (joinedInputs.cardinality() - 1) * Math.log(classValueCounts[classIndex]);
            }
        }
        for (Selectivity selectivity : selectivities) {
            if (Relations.isSubset(selectivity.inputIndexes(), inputIndexes)
                    && selectivity.partnerIndexes().intersects(inputIndexes)) {
                logarithm += Math.log(selectivity.factor());
            }
        }
        return CardinalityEstimator.clampRowCount(Math.exp(logarithm));
    }

    private Relation buildRelation(Tree tree) {
        if (tree.children().isEmpty()) {
            return inputs.get(tree.inputIndexes().nextSetBit(0));
        }
        Tree left = tree.children().getFirst();
        Tree right = tree.children().getLast();
        Relation join = new Relation.Join(
                JoinKind.INNER,
                buildRelation(left),
                buildRelation(right),
                graph.findConjuncts(left.inputIndexes(), right.inputIndexes(), rowCounts));
        estimator.setRows(join, tree.rowCount());
        return join;
    }

    private static BitSet createSingleton(int index) {
        BitSet set = new BitSet();
        set.set(index);
        return set;
    }

    private static BitSet uniteSets(BitSet left, BitSet right) {
        BitSet union = (BitSet) left.clone();
        union.or(right);
        return union;
    }
}
