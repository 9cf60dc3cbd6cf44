package dev.pulsecache.api.internal;

import dev.pulsecache.api.ServiceException;
import java.math.BigDecimal;
import java.time.DateTimeException;
import java.util.Arrays;
import java.util.Collection;
import java.util.Map;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.DatabindException;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.exc.InvalidFormatException;
import tools.jackson.databind.exc.InvalidNullException;
import tools.jackson.databind.exc.InvalidTypeIdException;
import tools.jackson.databind.exc.MismatchedInputException;
import tools.jackson.databind.exc.UnrecognizedPropertyException;

/** Rewrites Jackson's errors for clients: they name the field and value, and no Java package. */
final class JsonErrors {
  private static final int MAX_VALUE_LENGTH = 100;

  private JsonErrors() {}

  static IllegalArgumentException describeError(JacksonException error, byte @Nullable [] json) {
    String path =
        error.getPath().stream()
            .map(
                step ->
                    step.getPropertyName() != null
                        ? step.getPropertyName()
                        : Integer.toString(step.getIndex()))
            .collect(Collectors.joining("."));
    String prefix = path.isEmpty() ? "" : "field '" + path + "': ";
    String message =
        switch (error) {
          case UnrecognizedPropertyException unknown ->
              "unknown field '%s'; expected %s".formatted(path, unknown.getKnownPropertyIds());
          case InvalidNullException _ -> prefix + "must not be null or empty";
          case InvalidTypeIdException invalid ->
              prefix
                  + (invalid.getTypeId() == null
                      ? "missing type id"
                      : "unknown type id " + formatValue(invalid.getTypeId()));
          case InvalidFormatException invalid ->
              "%sexpected %s, found %s"
                  .formatted(
                      prefix,
                      describeType(invalid.getTargetType()),
                      formatValue(invalid.getValue()));
          case MismatchedInputException _
              when error.getOriginalMessage().startsWith("Missing required") ->
              "missing field '" + path + "'" + describePresentFields(error, json);
          case MismatchedInputException mismatch -> describeMismatch(mismatch, prefix);
          case DatabindException _ -> prefix + describeCause(error.getCause());
          default -> prefix + error.getOriginalMessage();
        };
    return new IllegalArgumentException(message, error);
  }

  /** Jackson reports a missing field before an unknown one, which may be its misspelling. */
  private static String describePresentFields(JacksonException error, byte @Nullable [] json) {
    if (json == null || error.getPath().isEmpty()) {
      return "";
    }
    try {
      JsonNode node = CanonicalJson.MAPPER.readTree(json);
      for (var step : error.getPath().subList(0, error.getPath().size() - 1)) {
        node =
            step.getPropertyName() != null
                ? node.path(step.getPropertyName())
                : node.path(step.getIndex());
      }
      return node.isEmpty()
          ? ""
          : "; found " + formatValue(String.join("', '", node.propertyNames()));
    } catch (JacksonException e) {
      return "";
    }
  }

  private static String describeMismatch(MismatchedInputException error, String prefix) {
    String message = error.getOriginalMessage();
    if (message.startsWith("Trailing token")) {
      return "unexpected text after the JSON value";
    }
    return prefix + "expected " + describeType(error.getTargetType());
  }

  /** Only a constructor's own validation is meant for the client. */
  private static String describeCause(@Nullable Throwable cause) {
    return cause instanceof IllegalArgumentException
            || cause instanceof ServiceException
            || cause instanceof DateTimeException
        ? String.valueOf(cause.getMessage())
        : "invalid value";
  }

  private static String describeType(@Nullable Class<?> type) {
    if (type == null) {
      return "another JSON type";
    }
    if (type.isEnum()) {
      return "one of "
          + Arrays.stream(type.getEnumConstants())
              .map(constant -> CanonicalJson.MAPPER.valueToTree(constant).toString())
              .toList();
    }
    if (type.isArray() || Collection.class.isAssignableFrom(type)) {
      return "an array";
    }
    if (type.isRecord() || Map.class.isAssignableFrom(type)) {
      return "an object";
    }
    if (type == BigDecimal.class) {
      return "a decimal number with an exponent from -%d to %<d"
          .formatted(BoundedNumbers.MAX_SCALE);
    }
    String format = type.getPackageName().equals("java.time") ? " in ISO 8601 format" : "";
    return "a value of type " + type.getSimpleName() + format;
  }

  private static String formatValue(@Nullable Object value) {
    String text = String.valueOf(value);
    return "'"
        + (text.length() > MAX_VALUE_LENGTH ? text.substring(0, MAX_VALUE_LENGTH) + "..." : text)
        + "'";
  }
}
