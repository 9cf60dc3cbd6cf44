package dev.pulsecache.runtime.call;

import java.time.ZoneId;
import java.util.List;
import java.util.Locale;

/** The JVM's default locales and time zone, which cached code may read. Event loop only. */
final class RegionalDefaults {
  private List<Object> values = readValues();

  private static List<Object> readValues() {
    return List.of(
        Locale.getDefault(),
        Locale.getDefault(Locale.Category.DISPLAY),
        Locale.getDefault(Locale.Category.FORMAT),
        ZoneId.systemDefault());
  }

  /** Returns whether any has changed since the last call. */
  boolean pollChange() {
    List<Object> previous = values;
    values = readValues();
    return !values.equals(previous);
  }
}
