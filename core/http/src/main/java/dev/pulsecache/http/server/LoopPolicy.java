package dev.pulsecache.http.server;

/**
 * Decides how many additional event loops carry a server's connections. With none, they are on the
 * main loop, where a request needs no thread hand-off.
 */
@FunctionalInterface
public interface LoopPolicy {
  LoopPolicy MAIN_LOOP_ONLY = (_, _, _) -> 0;

  /**
   * Adds loops, up to one per core, while those in use are busy. The measure is CPU time, so a
   * process that only waits for a core adds none. See journal/http-server.md.
   */
  LoopPolicy ELASTIC =
      (loopCount, mainUtilization, totalUtilization) -> {
        int coreCount = Runtime.getRuntime().availableProcessors();
        if (loopCount == 0) {
          return coreCount > 1 && mainUtilization > 0.6 ? 1 : 0;
        } else if (totalUtilization > 0.65 * loopCount) {
          return Math.min(coreCount, loopCount + Math.ceilDiv(loopCount, 2));
        } else if (loopCount == 1) {
          return mainUtilization + totalUtilization < 0.45 ? 0 : 1;
        }
        return totalUtilization < 0.4 * (loopCount - 1) ? loopCount - 1 : loopCount;
      };

  /**
   * Returns the number of additional loops for the next interval.
   *
   * @param mainUtilization the share of a core that the main loop used
   * @param totalUtilization the cores that the {@code loopCount} additional loops used
   */
  int computeLoopCount(int loopCount, double mainUtilization, double totalUtilization);
}
