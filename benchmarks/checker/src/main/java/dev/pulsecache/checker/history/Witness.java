package dev.pulsecache.checker.history;

import dev.pulsecache.workload.expression.Builtin;
import dev.pulsecache.workload.expression.Value;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.LongSupplier;
import java.util.stream.Stream;

/**
 * What a call did that its result does not show. The checker verifies it. A deterministic read has
 * the empty witness, so cached bytes never contain one.
 *
 * <p>Both lists include those of callees and are in the order of a sequential execution: declared
 * step order and element order, and within a step {@code when}, {@code over}, then the operands and
 * the action for each element.
 *
 * @param draws one uniformly random 64-bit number per evaluation of {@code random()}; a put whose
 *     {@code value} contains {@code random()} has one draw, after those of its key
 */
public record Witness(List<Put> puts, List<Long> draws) {
  public static final Witness EMPTY = new Witness(List.of(), List.of());

  /**
   * An applied put.
   *
   * @param oldVersion the number of earlier puts that changed the row's value
   */
  public record Put(RowId row, long oldVersion, Value oldValue, Value newValue) {
    public boolean changesValue() {
      return !oldValue.equals(newValue);
    }

    public long getNewVersion() {
      return changesValue() ? oldVersion + 1 : oldVersion;
    }

    void writeTo(ValueWriter output) {
      row.writeTo(output);
      output.writeLong(oldVersion);
      output.writeValue(oldValue);
      output.writeValue(newValue);
    }

    static Put readFrom(ValueReader input) {
      return new Put(RowId.readFrom(input), input.readLong(), input.readValue(), input.readValue());
    }
  }

  /** Returns the value of {@code random()} for {@code draw}. */
  public static long toRandomValue(long draw) {
    return Math.floorMod(draw, Builtin.MODULUS);
  }

  /** Returns the values of {@code random()} in the {@code value} of a put with {@code draw}. */
  public static LongSupplier createPutRandomSource(long draw) {
    var random = new SplittableRandom(draw);
    return () -> random.nextLong(Builtin.MODULUS);
  }

  public boolean isEmpty() {
    return puts.isEmpty() && draws.isEmpty();
  }

  /** Returns this witness followed by {@code next}. */
  public Witness concat(Witness next) {
    if (isEmpty() || next.isEmpty()) {
      return isEmpty() ? next : this;
    }
    return new Witness(
        Stream.concat(puts.stream(), next.puts.stream()).toList(),
        Stream.concat(draws.stream(), next.draws.stream()).toList());
  }

  public void writeTo(ValueWriter output) {
    output.writeLong(puts.size());
    puts.forEach(put -> put.writeTo(output));
    output.writeLong(draws.size());
    draws.forEach(output::writeLong);
  }

  public static Witness readFrom(ValueReader input) {
    List<Put> puts = new ArrayList<>();
    for (int remaining = input.readCount(); remaining > 0; remaining--) {
      puts.add(Put.readFrom(input));
    }
    List<Long> draws = new ArrayList<>();
    for (int remaining = input.readCount(); remaining > 0; remaining--) {
      draws.add(input.readLong());
    }
    return puts.isEmpty() && draws.isEmpty() ? EMPTY : new Witness(puts, draws);
  }
}
