package dev.pulsecache.postgres;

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
import java.util.ArrayList;
import java.util.Calendar;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The value of one placeholder. Binding it to another statement repeats the application's call, so
 * the driver and the server convert it exactly as they do for the application's query.
 */
interface Parameter {
  void bind(PreparedStatement statement, int index) throws SQLException;

  /** Returns a text that is equal only for parameters that the driver binds with the same type. */
  String describeType() throws SQLException, UncacheableException;

  @Nullable Object value();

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

  /** A call such as {@code setLong}, with its arguments after the index. */
  record SetterCall(Method setter, List<@Nullable Object> arguments) implements Parameter {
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
      return arguments.getFirst();
    }
  }
}
