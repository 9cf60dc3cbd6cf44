package dev.pulsecache.postgres.analysis;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * A node of a query tree, in the text form that PostgreSQL prints: {@code {TYPE :field value ...}}.
 * A value is a node, a list in parentheses, or a token. Nodes compare by identity.
 */
final class TreeNode {
  private static final int MAX_DEPTH = 400;
  private static final Pattern TOKEN =
      Pattern.compile("(?s)[(){}]|(?:[^(){} \\n\\t\\\\]++|\\\\.)++");

  private final String type;
  private final Map<String, Object> fields = new LinkedHashMap<>();

  private TreeNode(String type) {
    this.type = type;
  }

  /**
   * Parses a list of nodes.
   *
   * @throws IllegalArgumentException if {@code text} is malformed or nested too deeply
   */
  static List<TreeNode> parseList(String text) {
    Matcher tokens = TOKEN.matcher(text);
    return filterNodes(parseValue(tokens, readToken(tokens), 0));
  }

  private static Object parseValue(Matcher tokens, String first, int depth) {
    if (depth > MAX_DEPTH) {
      throw new IllegalArgumentException("the query tree is deeper than " + MAX_DEPTH + " levels");
    }
    if (first.equals("(")) {
      List<Object> values = new ArrayList<>();
      for (String token = readToken(tokens); !token.equals(")"); token = readToken(tokens)) {
        values.add(parseValue(tokens, token, depth + 1));
      }
      return values;
    }
    if (!first.equals("{")) {
      return first;
    }
    var node = new TreeNode(readToken(tokens));
    for (String token = readToken(tokens); !token.equals("}"); token = readToken(tokens)) {
      if (token.startsWith(":")) {
        node.fields.put(token.substring(1), parseValue(tokens, readToken(tokens), depth + 1));
      } else if (!node.is("CONST")) { // The bytes of a constant are several tokens.
        throw new IllegalArgumentException("node " + node.type + " has a value without a field");
      }
    }
    return node;
  }

  private static String readToken(Matcher tokens) {
    if (!tokens.find()) {
      throw new IllegalArgumentException("the query tree is incomplete");
    }
    return tokens.group();
  }

  private static List<TreeNode> filterNodes(@Nullable Object value) {
    return switch (value) {
      case TreeNode node -> List.of(node);
      case List<?> values -> values.stream().flatMap(item -> filterNodes(item).stream()).toList();
      case null, default -> List.of();
    };
  }

  String getType() {
    return type;
  }

  boolean is(String expectedType) {
    return type.equals(expectedType);
  }

  boolean hasField(String field) {
    return fields.containsKey(field);
  }

  /** Returns the nodes in any field. */
  List<TreeNode> listChildren() {
    return filterNodes(List.copyOf(fields.values()));
  }

  /** Returns the nodes in a field, of which there are none if it is null. */
  List<TreeNode> getNodes(String field) {
    return filterNodes(getValue(field));
  }

  TreeNode getNode(String field) {
    if (getValue(field) instanceof TreeNode node) {
      return node;
    }
    throw new IllegalArgumentException("field " + field + " of " + type + " is not a node");
  }

  String getText(String field) {
    return getValue(field).toString();
  }

  boolean getBoolean(String field) {
    return getText(field).equals("true");
  }

  long getLong(String field) {
    return Long.parseLong(getText(field));
  }

  /** Reads a list such as {@code (o 96 97)}. */
  List<Long> getOids(String field) {
    return getValue(field) instanceof List<?> values
        ? values.stream().skip(1).map(value -> Long.parseLong(value.toString())).toList()
        : List.of();
  }

  private Object getValue(String field) {
    Object value = fields.get(field);
    if (value == null) {
      throw new IllegalArgumentException("node " + type + " has no field " + field);
    }
    return value;
  }
}
