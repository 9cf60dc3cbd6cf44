package dev.pulsecache.api.internal;

import dev.pulsecache.api.internal.RowSchema.Node;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonParser;
import tools.jackson.databind.DeserializationContext;
import tools.jackson.databind.JavaType;
import tools.jackson.databind.ValueDeserializer;
import tools.jackson.databind.deser.DeserializationProblemHandler;

/**
 * Refuses a request or response of another version that would decode to a wrong value because a
 * field is skipped. That is so if the object also lacks a primitive field of the same JSON type,
 * which may be the same one under another name, or if it is a request and the field has a value.
 * Thread-safe. See journal/bugs/renamed-field.md.
 *
 * <p>Jackson reports each skipped field to this handler, so JSON without one is not examined. A row
 * outlives its versions, so a guess would make it unreadable for good; see {@link RenameMarks}.
 */
final class SkippedFields extends DeserializationProblemHandler {
  private static final Set<Object> BOOLEANS =
      Set.of(new JsonTrees.Literal("true"), new JsonTrees.Literal("false"));

  private final RowSchema schema;
  private final Map<Integer, Map<String, JavaType>> writtenFieldsByIndex;
  private final Set<String> derivedNames;
  private final AtomicLong skipCount = new AtomicLong();

  /**
   * @param writtenFieldsByIndex for each bean that does not ignore all unknown fields, the
   *     primitives that it reads and never omits
   * @param derivedNames the fields that some bean writes and does not read
   */
  SkippedFields(
      RowSchema schema,
      Map<Integer, Map<String, JavaType>> writtenFieldsByIndex,
      Set<String> derivedNames) {
    this.schema = schema;
    this.writtenFieldsByIndex = Map.copyOf(writtenFieldsByIndex);
    this.derivedNames = Set.copyOf(derivedNames);
  }

  @Override
  public boolean handleUnknownProperty(
      DeserializationContext context,
      JsonParser parser,
      ValueDeserializer<?> deserializer,
      Object beanOrClass,
      String name) {
    if (!derivedNames.contains(name)) {
      skipCount.incrementAndGet();
    }
    return false;
  }

  /** Returns a number that changes whenever any thread's decoding skips a field. */
  long getSkipCount() {
    return skipCount.get();
  }

  /** Throws {@link TypeConflictException} if {@code json} would decode to a wrong value. */
  void checkJson(byte[] json, String typeName, boolean isRequest) {
    String problem = findProblem(JsonTrees.parseTree(json), isRequest);
    if (problem != null) {
      throw new TypeConflictException(
          ("a value of %s from another version of the application %s; finish the deployment, give"
                  + " a renamed field @JsonAlias, or list a removed one in @JsonIgnoreProperties")
              .formatted(typeName, problem));
    }
  }

  private @Nullable String findProblem(Object tree, boolean isRequest) {
    return schema.checkUnknownFields(
        schema.getRootIndex(),
        tree,
        (beanIndex, bean, fields, field) -> {
          Map<String, JavaType> writtenFields = writtenFieldsByIndex.get(beanIndex);
          return writtenFields == null
              ? null
              : describeSkip(
                  field, findMissingName(bean, writtenFields, fields, field.getValue()), isRequest);
        });
  }

  private static @Nullable String describeSkip(
      Map.Entry<?, ?> field, @Nullable String missingName, boolean isRequest) {
    if (missingName != null) {
      return "lacks the field '%s', and has the unknown field '%s'"
          .formatted(missingName, field.getKey());
    }
    return isRequest && !isEmptyValue(field.getValue())
        ? "has a value in the field '%s', which the handler would ignore".formatted(field.getKey())
        : null;
  }

  private static boolean isEmptyValue(Object value) {
    return MissingArgumentFields.EMPTY_VALUES.contains(value)
        || (value instanceof JsonTrees.Literal(String text) && text.matches("0\\.0+"));
  }

  private static @Nullable String findMissingName(
      Node.Bean bean, Map<String, JavaType> writtenFields, Map<?, ?> fields, Object skipped) {
    for (Map.Entry<String, JavaType> written : writtenFields.entrySet()) {
      String name = written.getKey();
      if (bean.isMissing(name, fields) && mayHoldValue(written.getValue(), skipped)) {
        return name;
      }
    }
    return null;
  }

  private static boolean mayHoldValue(JavaType primitive, Object value) {
    return primitive.hasRawClass(char.class)
        ? value instanceof String
        : value instanceof JsonTrees.Literal
            && !JsonTrees.NULL.equals(value)
            && BOOLEANS.contains(value) == primitive.hasRawClass(boolean.class);
  }
}
