package dev.pulsecache.determinism;

import java.lang.reflect.Field;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The hooks for the values that lambdas capture. A lambda's body receives them as parameters, with
 * no field read. Those that a run has captured itself need no check; any other is shared.
 */
final class Captures {
  static volatile boolean areChecked;

  private static final ClassValue<List<Field>> REFERENCE_FIELDS =
      new ClassValue<>() {
        @Override
        protected List<Field> computeValue(Class<?> lambdaClass) {
          return Stream.of(lambdaClass.getDeclaredFields())
              .filter(field -> !field.getType().isPrimitive() && field.trySetAccessible())
              .toList();
        }
      };

  private Captures() {}

  static void recordCaptures(@Nullable Object lambda) {
    CheckedRun run = CheckedRun.findCurrent();
    if (run != null && lambda != null) {
      for (Field field : REFERENCE_FIELDS.get(lambda.getClass())) {
        Object value = FieldAccess.readValue(field, lambda);
        if (value != null) {
          run.addCapturedObject(value);
        }
      }
    }
  }

  static void checkValue(Location location, @Nullable Object value) {
    CheckedRun run = CheckedRun.findCurrent();
    if (run != null && value != null) {
      run.checkCapturedValue(location, value);
    }
  }
}
