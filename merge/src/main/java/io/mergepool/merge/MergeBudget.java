package io.mergepool.merge;

/**
 * The heap that one merge may use for its open inputs, as {@link InputSize} estimates it.
 *
 * @param maxOpenBytes for the inputs whose key range the merge is in. Inputs that exceed it together are merged in several passes,
 *     each of which takes at least two
 * @param maxInputBytes an input above it ends the merge with {@link ExceededException}
 */
public record MergeBudget(long maxOpenBytes, long maxInputBytes) {
    /** For a merge that has a slot of an executor. */
    public static final MergeBudget SLOT = new MergeBudget(192L << 20, Long.MAX_VALUE);

    /** For a short merge beside those in the slots. */
    public static final MergeBudget OVERLAPPED = new MergeBudget(64L << 20, 32L << 20);

    private static final int MIN_FAN_IN = 2;

    /** The merge needs the budget of a slot. */
    public static final class ExceededException extends RuntimeException {
        private static final long serialVersionUID = 1;

        public ExceededException(String message) {
            super(message);
        }
    }

    boolean canOpenInputs(int inputCount, long openBytes) {
        return inputCount <= MIN_FAN_IN || openBytes <= maxOpenBytes;
    }

    void checkInput(String name, InputSize size) {
        long inputBytes = Math.max(size.getOpenBytes(), size.maxPageBytes());
        if (inputBytes > maxInputBytes) {
            throw new ExceededException(
                    "Input %s needs %d bytes, above maxInputBytes=%d".formatted(name, inputBytes, maxInputBytes));
        }
    }
}
