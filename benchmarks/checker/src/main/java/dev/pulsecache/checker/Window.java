package dev.pulsecache.checker;

/**
 * An interval of the reference clock that contains a request.
 *
 * @param latestStartNs the upper bound of the send time. A request of the same generator with a
 *     smaller {@code endNs} ended before this one began, whatever the clock's uncertainty.
 */
record Window(int generatorIndex, long startNs, long latestStartNs, long endNs) {}
