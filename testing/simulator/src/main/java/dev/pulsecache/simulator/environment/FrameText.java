package dev.pulsecache.simulator.environment;

import dev.pulsecache.protocol.Frame;
import java.lang.reflect.RecordComponent;
import java.util.Arrays;
import java.util.HexFormat;

/** Formats frames for the trace. Unlike {@code toString}, it shows the contents of arrays. */
final class FrameText {
  private FrameText() {}

  static String format(Frame frame) {
    var text = new StringBuilder(frame.getClass().getSimpleName());
    for (RecordComponent component : frame.getClass().getRecordComponents()) {
      text.append(' ').append(component.getName()).append('=');
      try {
        text.append(
            switch (component.getAccessor().invoke(frame)) {
              case null -> "null";
              case long[] numbers -> Arrays.toString(numbers);
              case int[] numbers -> Arrays.toString(numbers);
              case byte[] bytes ->
                  HexFormat.of().formatHex(bytes, 0, Math.min(bytes.length, Long.BYTES));
              case Object value -> value;
            });
      } catch (ReflectiveOperationException e) {
        throw new IllegalStateException("cannot read " + component, e);
      }
    }
    return text.toString();
  }
}
