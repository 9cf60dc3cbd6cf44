package dev.pulsecache.checker;

/**
 * The state of a partial execution of a request, apart from its variables.
 *
 * @param putCount the puts so far, which is the index of the next one in the witness
 * @param drawCount the draws so far, likewise
 * @param runCount the handler runs so far
 */
record Progress(Frontier frontier, int putCount, int drawCount, long runCount) {
  static final Progress START = new Progress(Frontier.EMPTY, 0, 0, 0);

  Progress withFrontier(Frontier newFrontier) {
    return new Progress(newFrontier, putCount, drawCount, runCount);
  }

  Progress joinFrontier(Frontier other) {
    return withFrontier(frontier.join(other));
  }

  Progress withDrawCount(int newDrawCount) {
    return newDrawCount == drawCount
        ? this
        : new Progress(frontier, putCount, newDrawCount, runCount);
  }

  Progress addPut() {
    return new Progress(frontier, putCount + 1, drawCount, runCount);
  }

  Progress addRuns(long count) {
    return new Progress(frontier, putCount, drawCount, runCount + count);
  }

  /** Returns a state that permits whatever this one or {@code other} permits. */
  Progress meet(Progress other) {
    return new Progress(
        frontier.meet(other.frontier), putCount, drawCount, Math.min(runCount, other.runCount));
  }
}
