package io.mergepool.query.pipeline;

import io.mergepool.query.task.Task;
import io.mergepool.query.vector.Batch;
import java.util.List;

/** One worker's consumer at the end of a {@link Pipeline}. */
public interface Sink {
    /** Takes at least one row, which it must copy to keep. */
    void addBatch(Batch batch);

    default void finishInput() {}

    /** Continues work that the last call left. No other method is called until this one returns false. */
    default boolean runPendingStep() {
        return false;
    }

    /** Returns a sink that passes every batch to all of {@code sinks}. */
    static Sink combineSinks(List<Sink> sinks) {
        return sinks.size() == 1
                ? sinks.getFirst()
                : new Sink() {
                    @Override
                    public void addBatch(Batch batch) {
                        sinks.forEach(sink -> sink.addBatch(batch));
                    }

                    @Override
                    public void finishInput() {
                        sinks.forEach(Sink::finishInput);
                    }

                    @Override
                    public boolean runPendingStep() {
                        return sinks.stream().anyMatch(Sink::runPendingStep);
                    }
                };
    }

    /** Returns the task that passes every batch of {@code input} to this sink. */
    default Task createTask(Operator input) {
        return new Task() {
            private boolean isInputFinished;

            @Override
            public boolean runStep() {
                if (runPendingStep()) {
                    return true;
                }
                if (isInputFinished) {
                    return false;
                }
                Batch batch = input.readBatch();
                if (batch == null) {
                    isInputFinished = true;
                    finishInput();
                } else if (batch.getRowCount() > 0) {
                    addBatch(batch);
                }
                return true;
            }
        };
    }
}
