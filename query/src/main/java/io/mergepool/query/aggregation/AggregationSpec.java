package io.mergepool.query.aggregation;

import io.mergepool.format.ColumnType;
import io.mergepool.query.plan.AggregateCall;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongConsumer;
import java.util.stream.Stream;

/** The keys and functions of an aggregation. Its columns are indexes into {@code inputTypes}. */
public record AggregationSpec(List<ColumnType> keyTypes, List<AggregateCall> calls, List<ColumnType> inputTypes) {
    List<Accumulator> createAccumulators(LongConsumer reserveBytes) {
        List<Accumulator> accumulators = new ArrayList<>();
        calls.forEach(call -> accumulators.add(
                Accumulator.create(call, Accumulator.getArgumentType(call, inputTypes), reserveBytes)));
        return accumulators;
    }

    List<ColumnType> getResultTypes() {
        return Stream.concat(keyTypes.stream(), calls.stream().map(AggregateCall::type))
                .toList();
    }

    /** Returns the input for rows that have the keys and then the state of every function. */
    AggregationInput createStateInput() {
        List<ColumnType> types = new ArrayList<>(keyTypes);
        List<AggregationInput.Source> sources = new ArrayList<>();
        for (Accumulator accumulator : createAccumulators(_ -> {})) {
            sources.add(new AggregationInput.Source(sources.size(), types.size(), AggregateCall.NO_COLUMN));
            types.addAll(accumulator.getStateTypes());
        }
        return new AggregationInput(List.of(), types, sources, true).withSelectedColumns();
    }
}
