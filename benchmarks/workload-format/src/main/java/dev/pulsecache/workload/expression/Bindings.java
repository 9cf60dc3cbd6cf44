package dev.pulsecache.workload.expression;

import java.util.concurrent.ThreadLocalRandom;
import java.util.function.LongSupplier;

/**
 * The variables of one evaluation, by slot, and its source of {@code random()}. Not thread-safe.
 */
public final class Bindings {
  private final Value[] slots;
  private final LongSupplier randomSource;

  public Bindings(int slotCount) {
    this(slotCount, () -> ThreadLocalRandom.current().nextLong(Builtin.MODULUS));
  }

  public Bindings(int slotCount, LongSupplier randomSource) {
    this(new Value[slotCount], randomSource);
  }

  /** Reads and writes {@code slots} in place. */
  public Bindings(Value[] slots, LongSupplier randomSource) {
    this.slots = slots;
    this.randomSource = randomSource;
  }

  public Value get(int slot) {
    return slots[slot];
  }

  public void set(int slot, Value value) {
    slots[slot] = value;
  }

  /** Sets the first slots, which hold an endpoint's arguments or the parts of a key. */
  public void setArguments(ListValue arguments) {
    for (int slot = 0; slot < arguments.size(); slot++) {
      slots[slot] = arguments.get(slot);
    }
  }

  public long drawRandom() {
    return randomSource.getAsLong();
  }
}
