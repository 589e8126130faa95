package io.mergepool.bench.load;

/**
 * Settings of the load generator that a workload file does not hold.
 *
 * @param rateMultiplier scales write rates and nothing else
 * @param tenantNamePrefix separates the tenants of several runs on one cluster
 * @param statementFraction the probability that a batch is preceded by one operation sent as an INSERT, UPDATE or
 *     DELETE statement
 * @param duplicateFraction the probability that an acknowledged batch is sent again, seconds later
 * @param aggregateCheckInterval one in this many aggregate answers is checked: each check reads a whole table
 */
public record LoadOptions(
        double rateMultiplier,
        String tenantNamePrefix,
        double statementFraction,
        double duplicateFraction,
        int aggregateCheckInterval) {
    public LoadOptions {
        if (!(rateMultiplier > 0) || Double.isInfinite(rateMultiplier)) {
            throw new IllegalArgumentException("Expected a positive number: rateMultiplier=" + rateMultiplier);
        }
        if (aggregateCheckInterval < 1) {
            throw new IllegalArgumentException("Expected at least 1: aggregateCheckInterval=" + aggregateCheckInterval);
        }
    }

    public LoadOptions(double rateMultiplier, String tenantNamePrefix) {
        this(rateMultiplier, tenantNamePrefix, 0, 0, 1);
    }
}
