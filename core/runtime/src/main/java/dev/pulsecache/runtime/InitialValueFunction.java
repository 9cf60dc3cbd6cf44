package dev.pulsecache.runtime;

import dev.pulsecache.api.Key;
import dev.pulsecache.api.Table;
import dev.pulsecache.api.internal.JsonCodec;
import dev.pulsecache.determinism.CheckedCode;
import dev.pulsecache.determinism.CheckedRun;
import dev.pulsecache.determinism.CodePolicy;
import dev.pulsecache.determinism.RegionalDefaults;
import dev.pulsecache.determinism.Violation;
import java.util.List;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A table's initial values. Thread-safe after {@link #addChecks}. */
public final class InitialValueFunction {
  private static final Logger logger = LoggerFactory.getLogger(InitialValueFunction.class);

  /** An encoded value, and whether its computation stayed within the allowlist. */
  @SuppressWarnings("ArrayRecordComponent") // Never modified.
  public record CheckedValue(byte[] bytes, boolean isDeterministic) {}

  private final Table<?> table;
  private final Object function;
  private final UnaryOperator<byte[]> encodedFunction;
  private final String name;
  private final long defaultsChangeCount = RegionalDefaults.getChangeCount();
  private @Nullable CheckedCode code;

  <V> InitialValueFunction(Table<V> table, Function<Key<V>, V> function) {
    this.table = table;
    this.function = function;
    this.encodedFunction =
        key ->
            JsonCodec.encodeExpectation(table.getCodec(), function.apply(Key.decode(table, key)));
    this.name = "for the initial values of table " + table.getName();
  }

  void addChecks(CodePolicy policy) {
    code = new CheckedCode(policy, function, table);
  }

  /** Returns a name for messages, which no update function has. */
  public String getName() {
    return name;
  }

  /** Returns the version that a row has while it holds its initial value. */
  public int getTableVersion() {
    return table.getVersion();
  }

  /**
   * Runs the application's code, which may throw or never return. A write needs no check, because
   * it stores what it derives from the value.
   */
  public byte[] computeValue(byte[] key) {
    return encodedFunction.apply(key);
  }

  /** Like {@link #computeValue}, for a read that may be cached. */
  public CheckedValue computeCheckedValue(byte[] key) {
    if (code == null) {
      return new CheckedValue(computeValue(key), /* isDeterministic= */ true);
    }
    CheckedRun run = code.createRun();
    byte[] value;
    try (var _ = run.enter()) {
      value = computeValue(key);
    }
    Violation violation = run.getViolation();
    if (violation != null && code.recordViolation(violation)) {
      logger.warn(
          "An initial value of table {} is not cached. {}", table.getName(), violation.message());
    }
    return new CheckedValue(value, violation == null);
  }

  /**
   * Returns whether the default locale or time zone may differ from those of the other replicas,
   * which keep the cached initial values when they take over.
   */
  public boolean hasChangedDefaults() {
    return code != null && defaultsChangeCount != RegionalDefaults.getChangeCount();
  }

  /** Returns the first violation of each member. */
  public List<Violation> listViolations() {
    return code == null ? List.of() : code.listViolations();
  }
}
