package io.mergepool.query.scan;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterables;
import com.google.protobuf.ByteString;
import io.mergepool.format.ColumnType;
import io.mergepool.format.TableSchema;
import io.mergepool.format.key.KeyCodec;
import io.mergepool.format.vector.Values;
import io.mergepool.protocol.KeyRange;
import io.mergepool.protocol.ScalarValue;
import io.mergepool.protocol.ScanRequest;
import io.mergepool.query.expression.Expression;
import io.mergepool.query.expression.ScalarFunction;
import io.mergepool.query.value.SqlValues;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The keys that conditions on key columns select, as a union of boxes: one interval per key column. A box whose columns
 * are single values, then at most one interval, then unconstrained, is exactly one range of normalized keys.
 */
final class KeySelection {
    private static final int MAX_BOX_COUNT = 100_000;

    /** Bounds the time of all intersections, which no timeout interrupts. */
    private static final int MAX_INTERSECTION_COUNT = 10 * MAX_BOX_COUNT;

    /** Each key repeats the values of all its columns, so a short condition can select gigabytes of keys. */
    private static final int MAX_KEY_BYTES = 8 << 20;

    private static final int HEAP_BYTES_PER_BOX = 128;

    private final TableSchema schema;
    private final KeyCodec keyCodec;

    private List<Box> boxes;
    private boolean isExact = true;
    private long intersectionCount;

    /** Selects every key. */
    KeySelection(TableSchema schema) {
        this.schema = schema;
        this.keyCodec = new KeyCodec(schema);
        this.boxes = List.of(createUnboundedBox());
    }

    /** Returns whether {@code condition} consists of AND, OR, and comparisons of key columns with constants. */
    boolean isKeyCondition(Expression condition) {
        if (!(condition instanceof Expression.Call call)) {
            return findKeyIndex(condition) >= 0;
        }
        return switch (call.function()) {
            case AND, OR -> Iterables.all(call.arguments(), this::isKeyCondition);
            case NOT, IN -> findKeyIndex(call.arguments().getFirst()) >= 0;
            case EQUAL, LESS, LESS_OR_EQUAL, GREATER, GREATER_OR_EQUAL ->
                findKeyIndex(call.arguments().getFirst()) >= 0
                        && call.arguments().getLast() instanceof Expression.Constant;
            default -> false;
        };
    }

    private int findKeyIndex(Expression expression) {
        return expression instanceof Expression.ColumnReference column
                ? schema.keyColumnIndexes().indexOf(column.index())
                : -1;
    }

    /** Narrows the selection by a condition for which {@link #isKeyCondition} holds. */
    void addCondition(Expression condition) {
        boxes = intersectBoxes(boxes, createBoxes(condition));
    }

    boolean isEmpty() {
        return boxes.isEmpty();
    }

    /** Sets the keys or key ranges of {@code request}; returns false if they hold more than the conditions select. */
    boolean applyTo(ScanRequest.Builder request, LongConsumer reserveBytes) {
        for (int columnCount = schema.keyColumnIndexes().size() - 1;
                estimateKeyBytes() > MAX_KEY_BYTES;
                columnCount--) {
            retainLeadingColumns(columnCount);
        }
        reserveBytes.accept(2 * estimateKeyBytes() + (long) HEAP_BYTES_PER_BOX * boxes.size());
        if (Iterables.all(boxes, box -> box.countPoints() == box.intervals().size())) {
            SortedSet<byte[]> keys = new TreeSet<>(Arrays::compareUnsigned);
            boxes.forEach(box -> keys.add(encodePrefix(box, box.intervals().size(), null)));
            keys.forEach(key -> request.addKeys(ByteString.copyFrom(key)));
        } else {
            List<KeyRange> ranges = new ArrayList<>();
            List<KeyRange> exactRanges = new ArrayList<>();
            boxes.forEach(box -> addRanges(box, ranges, exactRanges));
            if (ranges.isEmpty()) {
                boxes = List.of();
            }
            List<KeyRange> merged = mergeRanges(ranges);
            isExact &= exactRanges.size() == ranges.size()
                    || (!exactRanges.isEmpty() && merged.equals(mergeRanges(exactRanges)));
            request.addAllKeyRanges(merged);
        }
        return isExact;
    }

    private long estimateKeyBytes() {
        long totalBytes = 0;
        for (Box box : boxes) {
            long keyBytes = 0;
            for (Interval interval : box.intervals()) {
                keyBytes += Math.max(estimateValueBytes(interval.lower()), estimateValueBytes(interval.upper()));
            }
            // A box has a range with two ends for each column after its single values.
            long rangeCount = box.intervals().stream()
                    .skip(box.countPoints())
                    .filter(interval -> !interval.equals(Interval.UNBOUNDED))
                    .count();
            totalBytes += keyBytes * (box.countPoints() == box.intervals().size() ? 1 : 2 * Math.max(1, rangeCount));
        }
        return totalBytes;
    }

    private static int estimateValueBytes(@Nullable Object value) {
        return value == null ? 0 : value instanceof String text ? text.length() : Long.BYTES;
    }

    /** Widens the selection to all values of the key columns after the first {@code columnCount}. */
    private void retainLeadingColumns(int columnCount) {
        isExact = false;
        boxes = boxes.stream()
                .map(box -> box.intervals().subList(0, columnCount))
                .distinct()
                .map(intervals -> {
                    Box box = createUnboundedBox();
                    Collections.copy(box.intervals(), intervals);
                    return box;
                })
                .toList();
    }

    /** Returns the union of {@code ranges} in ascending order, without overlapping or adjacent ranges. */
    static List<KeyRange> mergeRanges(List<KeyRange> ranges) {
        Comparator<ByteString> order = ByteString.unsignedLexicographicalComparator();
        List<KeyRange> sortedRanges = new ArrayList<>(ranges);
        sortedRanges.sort(Comparator.comparing(KeyRange::getStart, order));
        List<KeyRange> merged = new ArrayList<>();
        for (KeyRange range : sortedRanges) {
            KeyRange last = merged.isEmpty() ? null : merged.getLast();
            if (last != null && last.getEnd().isEmpty()) {
                break;
            } else if (last == null || order.compare(range.getStart(), last.getEnd()) > 0) {
                merged.add(range);
            } else if (range.getEnd().isEmpty() || order.compare(range.getEnd(), last.getEnd()) > 0) {
                merged.set(
                        merged.size() - 1,
                        last.toBuilder().setEnd(range.getEnd()).build());
            }
        }
        return merged.equals(List.of(KeyRange.getDefaultInstance())) ? List.of() : merged;
    }

    /** Adds ranges that cover {@code box} to {@code ranges}, and those that lie within it to {@code exactRanges} too. */
    private void addRanges(Box box, List<KeyRange> ranges, List<KeyRange> exactRanges) {
        int pointCount = box.countPoints();
        List<Interval> remaining =
                box.intervals().subList(pointCount, box.intervals().size());
        Interval interval = remaining.isEmpty() ? Interval.UNBOUNDED : remaining.getFirst();
        boolean isRangeExact = Iterables.all(Iterables.skip(remaining, 1), Interval.UNBOUNDED::equals);
        if (!isRangeExact && interval.lower() != null && interval.includesLower()) {
            // Where the column equals its lower bound, the next column narrows the range.
            for (ScalarFunction comparison : List.of(ScalarFunction.EQUAL, ScalarFunction.GREATER)) {
                Box part = new Box(new ArrayList<>(box.intervals()));
                part.intervals()
                        .set(pointCount, interval.intersectWith(Interval.fromBound(comparison, interval.lower())));
                addRanges(part, ranges, exactRanges);
            }
            return;
        }
        byte[] start = encodePrefix(box, pointCount, interval.lower());
        if (!interval.includesLower()) {
            start = KeyCodec.getPrefixSuccessor(start);
            if (start.length == 0) {
                return;
            }
        }
        byte[] end = encodePrefix(box, pointCount, interval.upper());
        if (interval.includesUpper()) {
            end = KeyCodec.getPrefixSuccessor(end);
        }
        if (end.length == 0 || Arrays.compareUnsigned(start, end) < 0) {
            ranges.add(KeyRange.newBuilder()
                    .setStart(ByteString.copyFrom(start))
                    .setEnd(ByteString.copyFrom(end))
                    .build());
            if (isRangeExact) {
                exactRanges.add(ranges.getLast());
            }
        }
    }

    private byte[] encodePrefix(Box box, int pointCount, @Nullable Object nextValue) {
        List<ScalarValue> values = new ArrayList<>();
        for (int index = 0; index < pointCount; index++) {
            values.add(Values.toScalar(
                    getKeyType(index), requireNonNull(box.intervals().get(index).lower())));
        }
        if (nextValue != null) {
            values.add(Values.toScalar(getKeyType(pointCount), nextValue));
        }
        return keyCodec.encodePrefix(values);
    }

    private Box createBox(Expression column, ScalarFunction comparison, Object value) {
        Box box = createUnboundedBox();
        box.intervals().set(findKeyIndex(column), Interval.fromBound(comparison, value));
        return box;
    }

    private List<Box> createBoxes(Expression condition) {
        if (!(condition instanceof Expression.Call call)) {
            return List.of(createBox(condition, ScalarFunction.EQUAL, true));
        }
        List<Expression> arguments = call.arguments();
        List<Box> result = new ArrayList<>();
        switch (call.function()) {
            case NOT -> result.add(createBox(arguments.getFirst(), ScalarFunction.EQUAL, false));
            case OR -> {
                for (int index = 0; index < arguments.size() && result.size() <= MAX_BOX_COUNT; index++) {
                    result.addAll(createBoxes(arguments.get(index)));
                }
            }
            case AND -> {
                List<Box> intersection = List.of(createUnboundedBox());
                for (Expression operand : arguments) {
                    intersection = intersectBoxes(intersection, createBoxes(operand));
                }
                return intersection;
            }
            default -> {
                for (Expression operand : arguments.subList(1, arguments.size())) {
                    Object value = ((Expression.Constant) operand).value();
                    if (value != null) {
                        result.add(createBox(arguments.getFirst(), call.function(), value));
                    }
                }
            }
        }
        if (result.size() > MAX_BOX_COUNT) {
            isExact = false;
            return List.of(createUnboundedBox());
        }
        return result;
    }

    private List<Box> intersectBoxes(List<Box> left, List<Box> right) {
        long pairCount = (long) left.size() * right.size();
        if (pairCount > MAX_BOX_COUNT || intersectionCount + pairCount > MAX_INTERSECTION_COUNT) {
            isExact = false;
            return left;
        }
        intersectionCount += pairCount;
        List<Box> result = new ArrayList<>();
        for (Box first : left) {
            for (Box second : right) {
                List<Interval> intervals = new ArrayList<>();
                for (int index = 0; index < first.intervals().size(); index++) {
                    intervals.add(first.intervals()
                            .get(index)
                            .intersectWith(second.intervals().get(index)));
                }
                if (!Iterables.any(intervals, Interval::isEmpty)) {
                    result.add(new Box(intervals));
                }
            }
        }
        return result;
    }

    private Box createUnboundedBox() {
        return new Box(
                new ArrayList<>(Collections.nCopies(schema.keyColumnIndexes().size(), Interval.UNBOUNDED)));
    }

    private ColumnType getKeyType(int keyIndex) {
        return schema.columns().get(schema.keyColumnIndexes().get(keyIndex)).type();
    }

    private record Box(List<Interval> intervals) {
        /** Returns the number of leading key columns that have a single value. */
        int countPoints() {
            int count = 0;
            while (count < intervals.size() && intervals.get(count).compareBounds() == 0) {
                count++;
            }
            return count;
        }
    }

    /** An absent bound is unlimited and counts as included. */
    private record Interval(
            @Nullable Object lower,
            boolean includesLower,
            @Nullable Object upper,
            boolean includesUpper) {
        static final Interval UNBOUNDED = new Interval(null, true, null, true);

        static Interval fromBound(ScalarFunction comparison, Object value) {
            return switch (comparison) {
                case EQUAL, IN -> new Interval(value, true, value, true);
                case LESS -> new Interval(null, true, value, false);
                case LESS_OR_EQUAL -> new Interval(null, true, value, true);
                case GREATER -> new Interval(value, false, null, true);
                case GREATER_OR_EQUAL -> new Interval(value, true, null, true);
                default -> throw new IllegalArgumentException("Not an interval: comparison=" + comparison);
            };
        }

        int compareBounds() {
            return lower == null || upper == null ? -1 : SqlValues.compareValues(lower, upper);
        }

        boolean isEmpty() {
            int order = compareBounds();
            return order > 0 || (order == 0 && !(includesLower && includesUpper));
        }

        Interval intersectWith(Interval other) {
            int lowerOrder = lower == null ? -1 : other.lower == null ? 1 : SqlValues.compareValues(lower, other.lower);
            int upperOrder = upper == null ? 1 : other.upper == null ? -1 : SqlValues.compareValues(upper, other.upper);
            Interval lowerSource = lowerOrder > 0 || (lowerOrder == 0 && !includesLower) ? this : other;
            Interval upperSource = upperOrder < 0 || (upperOrder == 0 && !includesUpper) ? this : other;
            return new Interval(
                    lowerSource.lower, lowerSource.includesLower, upperSource.upper, upperSource.includesUpper);
        }
    }
}
