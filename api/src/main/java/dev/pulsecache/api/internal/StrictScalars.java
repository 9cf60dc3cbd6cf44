package dev.pulsecache.api.internal;

import com.fasterxml.jackson.annotation.JsonFormat;
import java.sql.Timestamp;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.MonthDay;
import java.time.OffsetDateTime;
import java.time.OffsetTime;
import java.time.YearMonth;
import java.time.ZonedDateTime;
import java.util.Calendar;
import java.util.Date;
import java.util.GregorianCalendar;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TimeZone;
import java.util.function.BiPredicate;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.core.util.JsonParserDelegate;
import tools.jackson.databind.BeanDescription;
import tools.jackson.databind.BeanProperty;
import tools.jackson.databind.DeserializationConfig;
import tools.jackson.databind.DeserializationContext;
import tools.jackson.databind.ValueDeserializer;
import tools.jackson.databind.deser.ValueDeserializerModifier;
import tools.jackson.databind.deser.std.DelegatingDeserializer;
import tools.jackson.databind.exc.InvalidFormatException;
import tools.jackson.databind.type.ArrayType;
import tools.jackson.databind.util.ClassUtil;

/**
 * Refuses scalars that Jackson converts by a guess, and for which it has no setting: a number as a
 * time (in which unit?) or a character, a time with more fields than its type, an unknown time
 * zone, and a number that overflows a byte or a floating-point type. A field with {@link
 * JsonFormat} is exempt.
 */
final class StrictScalars extends ValueDeserializerModifier {
  private static final Pattern NUMBER = Pattern.compile("\\s*[-+]?[\\d.]+\\s*");

  /** The decimal form of {@link Float#MAX_VALUE}, which is slightly above its value. */
  private static final double MAX_FLOAT_TEXT = 3.4028235e38;

  /** By class, whether a token and its text are unambiguous. */
  private static final Map<Class<?>, BiPredicate<JsonToken, String>> RULES = createRules();

  private static Map<Class<?>, BiPredicate<JsonToken, String>> createRules() {
    Map<Class<?>, BiPredicate<JsonToken, String>> rules = new HashMap<>();
    BiPredicate<JsonToken, String> isString = (token, _) -> token == JsonToken.VALUE_STRING;
    BiPredicate<JsonToken, String> isTime =
        isString.and((_, text) -> !NUMBER.matcher(text).matches());
    List.of(
            Instant.class,
            OffsetDateTime.class,
            ZonedDateTime.class,
            OffsetTime.class,
            YearMonth.class,
            MonthDay.class,
            Duration.class,
            Date.class,
            java.sql.Date.class,
            Timestamp.class,
            Calendar.class,
            GregorianCalendar.class)
        .forEach(type -> rules.put(type, isTime));
    rules.put(LocalDate.class, isTime.and((_, text) -> !text.contains("T")));
    rules.put(LocalTime.class, isTime.and((_, text) -> !text.contains("T")));
    rules.put(LocalDateTime.class, isTime.and((_, text) -> !text.strip().endsWith("Z")));
    // An unknown id decodes as GMT.
    rules.put(
        TimeZone.class,
        isString.and(
            (_, text) ->
                text.strip().matches("GMT|UT|Z|")
                    || !TimeZone.getTimeZone(text.strip()).getID().equals("GMT")));
    rules.put(Character.class, isString);
    rules.put(Byte.class, (_, text) -> isWithinRange(text, Byte.MIN_VALUE, Byte.MAX_VALUE));
    rules.put(Float.class, (_, text) -> isWithinRange(text, -MAX_FLOAT_TEXT, MAX_FLOAT_TEXT));
    rules.put(Double.class, (_, text) -> isWithinRange(text, -Double.MAX_VALUE, Double.MAX_VALUE));
    return rules;
  }

  /** Text that is no number is left to Jackson, as are the names of the infinities. */
  private static boolean isWithinRange(String text, double min, double max) {
    try {
      double value = Double.parseDouble(text);
      return text.endsWith("Infinity") || !(value < min || value > max);
    } catch (NumberFormatException e) {
      return true;
    }
  }

  @Override
  public ValueDeserializer<?> modifyDeserializer(
      DeserializationConfig config,
      BeanDescription.Supplier description,
      ValueDeserializer<?> deserializer) {
    return addCheck(deserializer, description.getBeanClass());
  }

  /** Jackson reads the elements of a primitive array without their deserializer. */
  @Override
  public ValueDeserializer<?> modifyArrayDeserializer(
      DeserializationConfig config,
      ArrayType type,
      BeanDescription.Supplier description,
      ValueDeserializer<?> deserializer) {
    return type.hasRawClass(float[].class) || type.hasRawClass(double[].class)
        ? addCheck(deserializer, type.getContentType().getRawClass())
        : deserializer;
  }

  private static ValueDeserializer<?> addCheck(ValueDeserializer<?> deserializer, Class<?> type) {
    BiPredicate<JsonToken, String> rule =
        RULES.get(type.isPrimitive() ? ClassUtil.wrapperType(type) : type);
    return rule == null ? deserializer : new CheckedDeserializer(deserializer, rule);
  }

  private static final class CheckedDeserializer extends DelegatingDeserializer {
    private final BiPredicate<JsonToken, String> rule;

    CheckedDeserializer(ValueDeserializer<?> deserializer, BiPredicate<JsonToken, String> rule) {
      super(deserializer);
      this.rule = rule;
    }

    @Override
    protected ValueDeserializer<?> newDelegatingInstance(ValueDeserializer<?> deserializer) {
      return new CheckedDeserializer(deserializer, rule);
    }

    @Override
    public ValueDeserializer<?> createContextual(
        DeserializationContext context, @Nullable BeanProperty property) {
      return property != null && property.getAnnotation(JsonFormat.class) != null
          ? _delegatee.createContextual(context, property)
          : super.createContextual(context, property);
    }

    @Override
    public Object deserialize(JsonParser parser, DeserializationContext context) {
      if (!handledType().isArray() || !parser.isExpectedStartArrayToken()) {
        checkToken(parser);
        return super.deserialize(parser, context);
      }
      return super.deserialize(
          new JsonParserDelegate(parser) {
            @Override
            public JsonToken nextToken() {
              JsonToken token = super.nextToken();
              checkToken(parser);
              return token;
            }
          },
          context);
    }

    private void checkToken(JsonParser parser) {
      if (!rule.test(parser.currentToken(), parser.getString())) {
        throw InvalidFormatException.from(
            parser, "ambiguous value", parser.getString(), handledType());
      }
    }
  }
}
