package dev.pulsecache.postgres.analysis;

import dev.pulsecache.postgres.analysis.Catalog.Column;
import dev.pulsecache.postgres.analysis.ReadPlan.Value;
import dev.pulsecache.postgres.jdbc.Parameter;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Computes row keys without the server, for parameters that reach the comparison unchanged.
 *
 * @param typeIdsByIndex the type of each parameter, by zero-based index
 */
public record ParameterKeys(long seed, Map<Integer, Long> typeIdsByIndex) {
  static final long TEXT = 25;

  private static final long BIGINT = 20;
  private static final long SMALLINT = 21;
  private static final long INTEGER = 23;
  private static final long VARCHAR = 1043;
  private static final long UUID_TYPE = 2950;
  private static final long FIRST_USER_OID = 16384;
  private static final int MAX_TEXT_LENGTH = 64;

  // With the types of their arrays.
  private static final Set<Long> INTEGER_TYPES =
      Set.of(SMALLINT, INTEGER, BIGINT, 1005L, 1007L, 1016L);
  private static final Set<Long> TEXT_TYPES = Set.of(TEXT, VARCHAR, 1009L, 1015L);
  private static final Set<Long> UUID_TYPES = Set.of(UUID_TYPE, 2951L);

  /** Returns null unless each expression is a parameter, or a list of them, of a supported type. */
  static @Nullable ParameterKeys create(Column column, List<TreeNode> expressions) {
    Set<Long> types =
        Stream.of(INTEGER_TYPES, TEXT_TYPES, UUID_TYPES)
            .filter(ids -> ids.contains(column.keyTypeId()))
            .findFirst()
            .orElse(Set.of());
    Map<Integer, Long> typeIdsByIndex = new LinkedHashMap<>();
    return column.hasKnownHash()
            && column.isDeterministic()
            && expressions.stream().allMatch(node -> collectParameters(node, types, typeIdsByIndex))
        ? new ParameterKeys(column.seed(), typeIdsByIndex)
        : null;
  }

  private static boolean collectParameters(
      TreeNode node, Set<Long> types, Map<Integer, Long> typeIdsByIndex) {
    TreeNode castInput = RowNarrower.findCastInput(node);
    if (castInput != null) {
      return types.contains(RowNarrower.getCastTypeId(node))
          && preservesValue(node)
          && collectParameters(castInput, types, typeIdsByIndex);
    }
    if (node.is("ARRAYEXPR")) {
      return node.getNodes("elements").stream()
          .allMatch(element -> collectParameters(element, types, typeIdsByIndex));
    }
    int index = QueryInputs.findParameterIndex(node);
    if (index < 0 || !types.contains(node.getLong("paramtype"))) {
      return false;
    }
    typeIdsByIndex.put(index, node.getLong("paramtype"));
    return true;
  }

  /** Returns whether a cast within one set of types keeps the value or fails. */
  private static boolean preservesValue(TreeNode cast) {
    return switch (cast.getType()) {
      case "RELABELTYPE" -> true;
      case "FUNCEXPR" -> cast.getLong("funcid") < FIRST_USER_OID;
      case "ARRAYCOERCEEXPR" -> preservesValue(cast.getNode("elemexpr"));
      default -> false;
    };
  }

  /** Returns whether a text names the same value in each of the types. */
  static boolean areInterchangeable(Set<Long> typeIds) {
    return typeIds.size() <= 1
        || Set.of(SMALLINT, INTEGER, BIGINT).containsAll(typeIds)
        || Set.of(TEXT, VARCHAR).containsAll(typeIds);
  }

  /** Returns null if the driver or the server would convert one of the values. */
  public @Nullable List<Value> hashValues(List<Parameter> parameters) {
    List<Value> values = new ArrayList<>(typeIdsByIndex.size());
    for (Map.Entry<Integer, Long> entry : typeIdsByIndex.entrySet()) {
      Object value = parameters.get(entry.getKey()).value();
      Long key = hashValue(value, entry.getValue());
      if (key == null) {
        return null;
      }
      String text = String.valueOf(value);
      values.add(new Value(key, text.substring(0, Math.min(text.length(), MAX_TEXT_LENGTH))));
    }
    return values;
  }

  private @Nullable Long hashValue(@Nullable Object value, long typeId) {
    if (value instanceof Long || value instanceof Integer || value instanceof Short) {
      long number = ((Number) value).longValue();
      boolean isInRange =
          typeId == BIGINT
              || (typeId == INTEGER && number == (int) number)
              || (typeId == SMALLINT && number == (short) number);
      return isInRange ? KeyHash.hashInteger(number, seed) : null;
    }
    if (value instanceof String text && (typeId == TEXT || typeId == VARCHAR)) {
      return KeyHash.hashText(text, seed);
    }
    return value instanceof UUID uuid && typeId == UUID_TYPE ? KeyHash.hashUuid(uuid, seed) : null;
  }
}
