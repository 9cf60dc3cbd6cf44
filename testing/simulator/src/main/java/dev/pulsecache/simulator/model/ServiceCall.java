package dev.pulsecache.simulator.model;

import dev.pulsecache.protocol.CallKey;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/**
 * A read endpoint with fixed arguments. Its handler calls {@code inputs} in parallel and sums their
 * values. If the sum is odd, it then adds {@code conditionalInputs} in the same way.
 *
 * @param divisor divides the sum, so that a value above 1 hides some changes of the inputs
 */
public record ServiceCall(
    int index,
    CallKey key,
    int height,
    int serviceIndex,
    List<CallNode> inputs,
    List<CallNode> conditionalInputs,
    long divisor,
    Set<Trait> traits)
    implements CallNode {

  /** Optional behavior of a handler. */
  public enum Trait {
    /** It declares itself nondeterministic. */
    NONDETERMINISTIC,
    /** It catches the failure of an input and returns {@link Body#FALLBACK}. */
    CATCHES_ERRORS,
    /** Its result expires at a wall-clock time. */
    EXPIRES
  }

  public List<CallNode> getPossibleInputs() {
    return Stream.concat(inputs.stream(), conditionalInputs.stream()).toList();
  }

  public List<CallNode> getConditionalInputs(long inputSum) {
    return inputSum % 2 == 0 ? List.of() : conditionalInputs;
  }

  public long getOutput(long sum) {
    return sum / divisor + index;
  }
}
