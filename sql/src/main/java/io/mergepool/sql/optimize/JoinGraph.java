package io.mergepool.sql.optimize;

import static java.util.Objects.requireNonNull;

import io.mergepool.query.expression.Expression;
import io.mergepool.query.expression.Expressions;
import io.mergepool.query.expression.ScalarFunction;
import io.mergepool.sql.relation.Calls;
import io.mergepool.sql.relation.Relation;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/** The conditions of a group of inner joins, sorted by the inputs that they read. Inputs are named by their index. */
final class JoinGraph {
    private final Map<Integer, Integer> inputIndexesByColumnId = new HashMap<>();
    private final List<List<Expression>> restrictions = new ArrayList<>();
    private final List<EquivalenceClass> classes = new ArrayList<>();
    private final List<Edge> edges = new ArrayList<>();
    private final CopyBudget copies;

    /** Expressions that are all equal, one for each of {@code inputIndexes}. */
    record EquivalenceClass(Map<Integer, Expression> membersByInputIndex, BitSet inputIndexes) {}

    /** Any other condition on several inputs. */
    record Edge(Expression condition, BitSet inputIndexes) {}

    JoinGraph(List<Relation> inputs, List<Expression> conjuncts, CopyBudget copies) {
        this.copies = copies;
        for (Relation input : inputs) {
            input.getColumns().forEach(column -> inputIndexesByColumnId.put(column.index(), restrictions.size()));
            restrictions.add(new ArrayList<>());
        }
        List<Set<Expression>> equalSets = new ArrayList<>();
        for (Expression conjunct : conjuncts) {
            BitSet inputIndexes = findInputs(conjunct);
            List<Expression> sides = Calls.findArguments(conjunct, ScalarFunction.EQUAL);
            if (inputIndexes.cardinality() <= 1) {
                restrictions.get(Math.max(0, inputIndexes.nextSetBit(0))).add(conjunct);
            } else if (!sides.isEmpty()
                    && sides.stream().allMatch(side -> findInputs(side).cardinality() == 1)) {
                addEquality(equalSets, sides);
            } else {
                edges.add(new Edge(conjunct, inputIndexes));
                inputIndexes.stream()
                        .forEach(index -> addImpliedRestriction(
                                index,
                                Predicates.deriveRestriction(
                                        conjunct, inputs.get(index).getColumnIds())));
            }
        }
        equalSets.forEach(members -> addClass(members, conjuncts));
    }

    private static void addEquality(List<Set<Expression>> equalSets, List<Expression> sides) {
        Set<Expression> merged = new LinkedHashSet<>();
        for (Iterator<Set<Expression>> sets = equalSets.iterator(); sets.hasNext(); ) {
            Set<Expression> members = sets.next();
            if (!Collections.disjoint(members, sides)) {
                merged.addAll(members);
                sets.remove();
            }
        }
        merged.addAll(sides);
        equalSets.add(merged);
    }

    private void addClass(Set<Expression> members, List<Expression> conjuncts) {
        Expression representative = members.iterator().next();
        List<Expression> comparisons = members.stream()
                .flatMap(member -> Predicates.transferComparisons(conjuncts, member, representative).stream())
                .toList();
        EquivalenceClass equivalenceClass = new EquivalenceClass(new TreeMap<>(), new BitSet());
        for (Expression member : members) {
            int inputIndex = findInputs(member).nextSetBit(0);
            equivalenceClass.inputIndexes().set(inputIndex);
            Expression earlierMember = equivalenceClass.membersByInputIndex().putIfAbsent(inputIndex, member);
            if (earlierMember != null) {
                restrictions.get(inputIndex).add(Calls.createPredicate(ScalarFunction.EQUAL, earlierMember, member));
            }
            Set<Expression> statedRestrictions = new HashSet<>(restrictions.get(inputIndex));
            Predicates.transferComparisons(comparisons, representative, member).stream()
                    .filter(comparison -> !statedRestrictions.contains(comparison))
                    .forEach(comparison -> addImpliedRestriction(inputIndex, comparison));
        }
        classes.add(equivalenceClass);
    }

    private void addImpliedRestriction(int inputIndex, Expression restriction) {
        if (copies.tryAddCopy(restriction)) {
            restrictions.get(inputIndex).add(restriction);
        }
    }

    private BitSet findInputs(Expression expression) {
        BitSet inputIndexes = new BitSet();
        Expressions.visitColumns(
                expression, column -> inputIndexes.set(requireNonNull(inputIndexesByColumnId.get(column.index()))));
        return inputIndexes;
    }

    /** Returns the stated and implied conditions on one input alone. */
    List<Expression> getRestrictions(int inputIndex) {
        return restrictions.get(inputIndex);
    }

    List<EquivalenceClass> getClasses() {
        return classes;
    }

    List<Edge> getEdges() {
        return edges;
    }

    /** Returns the conditions of the join between two disjoint sets of inputs, each of them already joined. */
    List<Expression> findConjuncts(BitSet leftIndexes, BitSet rightIndexes, double[] rowCounts) {
        List<Expression> conjuncts = new ArrayList<>();
        for (EquivalenceClass equivalenceClass : classes) {
            if (equivalenceClass.inputIndexes().intersects(leftIndexes)
                    && equivalenceClass.inputIndexes().intersects(rightIndexes)) {
                conjuncts.add(Calls.createPredicate(
                        ScalarFunction.EQUAL,
                        findMember(equivalenceClass, leftIndexes, rowCounts),
                        findMember(equivalenceClass, rightIndexes, rowCounts)));
            }
        }
        for (Edge edge : edges) {
            BitSet inputIndexes = edge.inputIndexes();
            if (inputIndexes.intersects(leftIndexes)
                    && inputIndexes.intersects(rightIndexes)
                    && inputIndexes.stream().allMatch(index -> leftIndexes.get(index) || rightIndexes.get(index))) {
                conjuncts.add(edge.condition());
            }
        }
        return conjuncts;
    }

    /** Prefers the largest input, whose scan gains most from the keys of the other side. */
    private static Expression findMember(EquivalenceClass equivalenceClass, BitSet inputIndexes, double[] rowCounts) {
        return equivalenceClass.membersByInputIndex().entrySet().stream()
                .filter(entry -> inputIndexes.get(entry.getKey()))
                .max(Comparator.comparingDouble(entry -> rowCounts[entry.getKey()]))
                .orElseThrow()
                .getValue();
    }
}
