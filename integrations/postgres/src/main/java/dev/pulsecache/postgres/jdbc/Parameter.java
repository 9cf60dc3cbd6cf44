package dev.pulsecache.postgres.jdbc;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.pulsecache.protocol.UnsavedReason;
import java.io.InputStream;
import java.io.Reader;
import java.lang.reflect.Method;
import java.sql.Array;
import java.sql.Blob;
import java.sql.Clob;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.sql.SQLXML;
import java.sql.Types;
import java.time.temporal.Temporal;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Calendar;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * The value of one placeholder. Binding it to another statement repeats the application's call, so
 * the driver and the server convert it exactly as they do for the application's query.
 */
public interface Parameter {
  void bind(PreparedStatement statement, int index) throws SQLException;

  /** Returns a text that is equal only for parameters that the driver binds with the same type. */
  String describeType() throws SQLException, UncacheableException;

  @Nullable Object value();

  /** Returns a text that contains the value, or each element of an array. */
  default String formatValue() {
    return Arrays.deepToString(new Object[] {value()});
  }

  /** Returns the approximate size in a Bind message, with the length and format code. */
  default long estimateBytes() {
    return 6L + formatValue().getBytes(UTF_8).length;
  }

  /** A constant in the SQL text. The server infers the type of a string, or of null. */
  record Literal(@Nullable Object value) implements Parameter {
    @Override
    public void bind(PreparedStatement statement, int index) throws SQLException {
      if (value instanceof Number) {
        statement.setObject(index, value);
      } else {
        statement.setObject(index, value, Types.OTHER);
      }
    }

    @Override
    public String describeType() {
      return value instanceof Number ? value.getClass().getSimpleName() : "unknown";
    }
  }

  /**
   * A call such as {@code setLong}, with its arguments after the index.
   *
   * @param initialText the text that a value which cannot be copied had at the call, or null
   */
  record SetterCall(Method setter, List<@Nullable Object> arguments, @Nullable String initialText)
      implements Parameter {
    /** The driver converts a value at once, so the application may change the object afterwards. */
    public static SetterCall capture(Method setter, @Nullable Object[] indexAndArguments) {
      List<@Nullable Object> arguments = new ArrayList<>();
      for (int index = 1; index < indexAndArguments.length; index++) {
        arguments.add(copyArgument(indexAndArguments[index]));
      }
      Object value = arguments.getFirst();
      String initialText =
          switch (value) {
            case null -> null;
            case String _, Integer _, Long _, UUID _, Temporal _, java.util.Date _ -> null;
            default -> String.valueOf(value);
          };
      return new SetterCall(setter, arguments, initialText);
    }

    @SuppressWarnings("JavaUtilDate") // JDBC's Timestamp, Date and Time extend it.
    private static @Nullable Object copyArgument(@Nullable Object argument) {
      return switch (argument) {
        case java.util.Date date -> date.clone();
        case Calendar calendar -> calendar.clone();
        case Object[] elements -> {
          @Nullable Object[] copy = elements.clone();
          for (int index = 0; index < copy.length; index++) {
            copy[index] = copyArgument(copy[index]);
          }
          yield copy;
        }
        case Object array when array.getClass().isArray() -> {
          int length = java.lang.reflect.Array.getLength(array);
          Object copy =
              java.lang.reflect.Array.newInstance(array.getClass().componentType(), length);
          System.arraycopy(array, 0, copy, 0, length);
          yield copy;
        }
        case null, default -> argument;
      };
    }

    @Override
    public void bind(PreparedStatement statement, int index) throws SQLException {
      List<@Nullable Object> allArguments = new ArrayList<>(arguments);
      allArguments.addFirst(index);
      JdbcProxy.invokeMethod(statement, setter, allArguments.toArray());
    }

    @Override
    public String describeType() throws SQLException, UncacheableException {
      var type = new StringBuilder(setter.getName());
      int firstModifierIndex = 0;
      if (!setter.getName().equals("setNull")) {
        firstModifierIndex = 1;
        type.append(' ').append(describeValueType());
      }
      for (Object modifier : arguments.subList(firstModifierIndex, arguments.size())) {
        if (!(modifier instanceof Calendar)) {
          type.append(' ').append(modifier);
        }
      }
      return type.toString();
    }

    private String describeValueType() throws SQLException, UncacheableException {
      Object value = value();
      if (initialText != null && !initialText.equals(String.valueOf(value))) {
        throw new UncacheableException(
            UnsavedReason.UNTRACKED_STATEMENT, "a parameter was changed or freed after it was set");
      }
      return switch (value) {
        case null -> "null";
        case Array array -> "Array " + array.getBaseTypeName();
        case InputStream _, Reader _, Blob _, Clob _, SQLXML _ ->
            throw new UncacheableException(
                UnsavedReason.UNTRACKED_STATEMENT,
                "a parameter is a "
                    + value.getClass().getName()
                    + ", which can be bound only once");
        default -> value.getClass().getName() + PostgresDriver.describeVariant(value);
      };
    }

    @Override
    public @Nullable Object value() {
      return setter.getName().equals("setNull") ? null : arguments.getFirst();
    }
  }
}
