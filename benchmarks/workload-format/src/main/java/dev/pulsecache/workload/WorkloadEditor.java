package dev.pulsecache.workload;

import static java.util.Objects.requireNonNull;

import dev.pulsecache.config.yaml.YamlFiles;
import java.math.BigDecimal;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** Derives a smaller model of a workload, for simulations and estimates. */
public final class WorkloadEditor {
  /** A parameter up to this is a loop bound or a size, and not a count of keys. */
  private static final long MAX_KEPT_VALUE = 100;

  private static final String ZIPF_CALL = "zipf_index(";

  private final Map<String, Object> document;

  public WorkloadEditor(WorkloadFile original) {
    document =
        asMap(
            YamlFiles.parse(
                "workload", original.mergedText(), root -> requireNonNull(root.toPlainValue())));
  }

  public WorkloadFile createFile(Overrides overrides) {
    return WorkloadFile.parse(YamlFiles.format(document), overrides);
  }

  /** Multiplies an integer field of each member of {@code section}, such as {@code tables}. */
  public void multiplyFields(String section, String field, double factor) {
    listSections(section).forEach(fields -> multiplyInteger(fields, field, factor));
  }

  /**
   * Merges every 1 / {@code share} neighboring keys into one, so that this share of the requests
   * warms the caches equally. The smallest of the {@code scaled_params} counts tenants, such as
   * shops. It determines which instances call each other, and is kept. See
   * journal/scale-simulation.md for the error of this method.
   */
  public void mergeKeys(double share) {
    if (share >= 1) {
      return;
    }
    Map<String, Object> params = asMap(document.getOrDefault("params", new HashMap<>()));
    Set<String> mergedNames = new HashSet<>(params.keySet());
    mergedNames.removeIf(name -> parseNumber(params.get(name)) <= MAX_KEPT_VALUE);
    ((List<?>) document.getOrDefault("scaled_params", List.of()))
        .stream()
            .map(Object::toString)
            .min(Comparator.comparingDouble(name -> parseNumber(params.get(name))))
            .ifPresent(mergedNames::remove);
    Map<String, Long> originalValues = new HashMap<>();
    mergedNames.forEach(name -> originalValues.put(name, (long) parseNumber(params.get(name))));
    for (String section : List.of("tables", "endpoints", "streams")) {
      document.computeIfPresent(
          section,
          (_, value) -> rewriteTexts(value, text -> mergeZipfIndexes(text, originalValues)));
    }
    mergedNames.forEach(name -> multiplyInteger(params, name, share));
    for (Map<String, Object> distribution : listSections("distributions")) {
      // A Zipf density on [q, size + q) keeps its shape if both ends are scaled.
      if ("zipf".equals(distribution.get("type"))
          && mergedNames.contains(String.valueOf(distribution.get("size")))) {
        distribution.put(
            "q",
            BigDecimal.valueOf(parseNumber(distribution.getOrDefault("q", 1)) * share)
                .toPlainString());
      }
    }
  }

  /**
   * Draws each {@code zipf_index(x, NAME)} over the original keys, so that its tail keeps its mass.
   */
  static String mergeZipfIndexes(String expression, Map<String, Long> originalValues) {
    var text = new StringBuilder(expression);
    for (int start = text.lastIndexOf(ZIPF_CALL);
        start >= 0;
        start = text.lastIndexOf(ZIPF_CALL, start - 1)) {
      int end = start + ZIPF_CALL.length();
      for (int depth = 1; depth > 0 && end < text.length(); end++) {
        depth += text.charAt(end) == '(' ? 1 : text.charAt(end) == ')' ? -1 : 0;
      }
      int nameStart = text.lastIndexOf(",", end - 1) + 1;
      String name = text.substring(nameStart, end - 1).strip();
      Long size = originalValues.get(name);
      if (size != null) {
        text.replace(nameStart, end, " %d) * %s // %d)".formatted(size, name, size))
            .insert(start, '(');
      }
    }
    return text.toString();
  }

  private static Object rewriteTexts(Object value, UnaryOperator<String> rewriter) {
    return switch (value) {
      case String text -> rewriter.apply(text);
      case List<?> list -> list.stream().map(element -> rewriteTexts(element, rewriter)).toList();
      case Map<?, ?> _ -> {
        asMap(value).replaceAll((_, field) -> field == null ? null : rewriteTexts(field, rewriter));
        yield value;
      }
      default -> value;
    };
  }

  private static void multiplyInteger(Map<String, Object> fields, String name, double factor) {
    fields.computeIfPresent(
        name, (_, value) -> Math.max(1, Math.round(parseNumber(value) * factor)));
  }

  private static double parseNumber(@Nullable Object value) {
    return Double.parseDouble(String.valueOf(value).replace("_", ""));
  }

  private List<Map<String, Object>> listSections(String name) {
    return asMap(document.getOrDefault(name, Map.of())).values().stream()
        .map(WorkloadEditor::asMap)
        .toList();
  }

  @SuppressWarnings("unchecked") // The document was validated as a workload.
  private static Map<String, Object> asMap(Object value) {
    return (Map<String, Object>) value;
  }
}
