package io.mergepool.cli.load;

import com.google.common.collect.Lists;
import io.mergepool.cli.load.InputOptions.DateOrder;
import io.mergepool.cli.load.InputOptions.DecimalMark;
import io.mergepool.cli.load.InputOptions.EpochUnit;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;

/** Every {@link Convention} of one file. Thread-safe. */
final class Conventions {
    private final Convention<DateOrder> dateOrder;
    private final Convention<DecimalMark> decimalMark;
    private final Convention<EpochUnit> epochUnit;
    private final List<Convention<?>> allConventions;

    Conventions(InputOptions options) {
        dateOrder = new Convention<>("--date-order", "dmy or mdy", options.dateOrder);
        decimalMark = new Convention<>("--decimal-mark", "point or comma", options.decimalMark);
        epochUnit = new Convention<>("--epoch-unit", "s, ms, us or ns", options.epochUnit);
        allConventions = List.of(dateOrder, decimalMark, epochUnit);
    }

    /** @param position describes the value that is being converted */
    ValueConverter createConverter(boolean suggestsDecimalComma, Supplier<String> position) {
        return new ValueConverter(
                new NumberParser(decimalMark, suggestsDecimalComma, position),
                new DateTimeParser(dateOrder, position),
                new EpochParser(epochUnit, position));
    }

    boolean isAssumptionRefuted() {
        return allConventions.stream().anyMatch(Convention::isAssumptionRefuted);
    }

    /** Returns whether a later value could still be the first to refute an assumption. */
    boolean needsEvidence() {
        return !isAssumptionRefuted() && allConventions.stream().anyMatch(Convention::isAssumptionUnverified);
    }

    void discardAssumptions() {
        allConventions.forEach(Convention::discardAssumption);
    }

    /** Refuses a file that has ended with an ambiguous value. */
    void checkResolved() {
        for (Convention<?> convention : allConventions) {
            String problem = convention.findUnresolvedProblem();
            if (problem != null) {
                throw new InvalidInputException(problem);
            }
        }
    }

    /** See {@link Convention#findContradiction}. The epoch unit has no default. */
    static Optional<String> findContradiction(List<Path> files, List<Conventions> conventions) {
        return Convention.findContradiction(files, Lists.transform(conventions, file -> file.dateOrder))
                .or(() -> Convention.findContradiction(files, Lists.transform(conventions, file -> file.decimalMark)));
    }
}
