package dev.pulsecache.api.internal;

import static java.time.format.DateTimeFormatter.ISO_LOCAL_DATE_TIME;
import static java.time.format.DateTimeFormatter.ISO_OFFSET_DATE_TIME;
import static java.util.Map.entry;

import java.math.BigDecimal;
import java.math.BigInteger;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.OffsetDateTime;
import java.util.Arrays;
import java.util.Currency;
import java.util.Map;
import java.util.UUID;
import java.util.function.BiConsumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The bindings of enums and of the common {@link PlainScalars}. */
final class ScalarBindings {
  private static final Map<Class<?>, JsonBinding> BINDINGS =
      Map.ofEntries(
          entry(String.class, new StringBinding()),
          bindBoxed(Boolean.class, JsonOutput::writeBoolean, JsonInput::readBoolean),
          bindBoxed(Short.class, (output, value) -> output.writeLong(value), JsonInput::readShort),
          bindBoxed(Integer.class, (output, value) -> output.writeLong(value), JsonInput::readInt),
          bindBoxed(Long.class, JsonOutput::writeLong, JsonInput::readLong),
          bindBoxed(Float.class, JsonOutput::writeFloat, JsonInput::readFloat),
          bindBoxed(Double.class, JsonOutput::writeDouble, JsonInput::readDouble),
          bindText(BigInteger.class, BigInteger::toString, BigInteger::new),
          bindText(BigDecimal.class, BigDecimal::toString, BigDecimal::new),
          bindText(UUID.class, UUID::toString, UUID::fromString),
          bindText(Currency.class, Currency::getCurrencyCode, Currency::getInstance),
          bindText(Instant.class, Instant::toString, Instant::parse),
          bindText(LocalDate.class, LocalDate::toString, LocalDate::parse),
          bindText(LocalDateTime.class, ISO_LOCAL_DATE_TIME::format, LocalDateTime::parse),
          bindText(OffsetDateTime.class, ISO_OFFSET_DATE_TIME::format, OffsetDateTime::parse));

  private ScalarBindings() {}

  static @Nullable JsonBinding findBinding(Class<?> type) {
    return type.isEnum() ? new EnumBinding(type) : BINDINGS.get(type);
  }

  private static <T> Map.Entry<Class<?>, JsonBinding> bindBoxed(
      Class<T> type, BiConsumer<JsonOutput, T> writer, Function<JsonInput, T> reader) {
    int heapBytes = type == Boolean.class ? 0 : HeapSizes.HEADER_BYTES;
    return entry(
        type,
        new JsonBinding() {
          @Override
          void writeValue(JsonOutput output, Object value) {
            writer.accept(output, type.cast(value));
          }

          @Override
          Object readValue(JsonInput input) {
            input.heapBytes += heapBytes;
            return reader.apply(input);
          }
        });
  }

  /** Binds a class whose JSON is a number, or else a string. */
  private static <T> Map.Entry<Class<?>, JsonBinding> bindText(
      Class<T> type, Function<T, String> formatter, Function<String, T> parser) {
    boolean isNumber = Number.class.isAssignableFrom(type);
    return entry(
        type,
        new JsonBinding() {
          @Override
          void writeValue(JsonOutput output, Object value) {
            JsonInput.require(PlainScalars.isLossless(value));
            String text = formatter.apply(type.cast(value));
            if (isNumber) {
              output.writeRaw(text);
            } else {
              output.writeString(text);
            }
          }

          @Override
          Object readValue(JsonInput input) {
            String text = isNumber ? input.readNumberText() : input.readString();
            T value = parser.apply(text);
            JsonInput.require(
                PlainScalars.isLossless(value) && formatter.apply(value).equals(text));
            input.heapBytes += HeapSizes.measureString(text);
            return value;
          }
        });
  }

  private static final class StringBinding extends JsonBinding {
    @Override
    void writeValue(JsonOutput output, Object value) {
      output.writeString((String) value);
    }

    @Override
    Object readValue(JsonInput input) {
      String text = input.readString();
      input.heapBytes += HeapSizes.measureString(text);
      return text;
    }
  }

  private static final class EnumBinding extends JsonBinding {
    private final Object[] constants;
    private final JsonLiteral[] names;

    EnumBinding(Class<?> type) {
      constants = type.getEnumConstants();
      names =
          Arrays.stream(constants)
              .map(constant -> new JsonLiteral(JsonOutput.quoteString(((Enum<?>) constant).name())))
              .toArray(JsonLiteral[]::new);
    }

    @Override
    @SuppressWarnings({"EnumOrdinal", "ReferenceEquality"}) // The ordinal indexes the constants.
    void writeValue(JsonOutput output, Object value) {
      int ordinal = ((Enum<?>) value).ordinal();
      JsonInput.require(constants[ordinal] == value);
      output.writeLiteral(names[ordinal]);
    }

    @Override
    Object readValue(JsonInput input) {
      for (int index = 0; index < names.length; index++) {
        if (input.tryReadLiteral(names[index])) {
          return constants[index];
        }
      }
      throw new UnsupportedJsonException();
    }
  }
}
