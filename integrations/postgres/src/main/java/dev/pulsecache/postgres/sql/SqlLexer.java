package dev.pulsecache.postgres.sql;

import static java.util.Objects.requireNonNull;

import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.LoadingCache;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Splits SQL into tokens, without whitespace and comments. It assumes {@code
 * standard_conforming_strings}. Malformed text yields some tokens; the server rejects it.
 */
public final class SqlLexer {
  public enum Kind {
    WORD,
    NUMBER,
    /** A string constant without a prefix. */
    STRING,
    /** An escape or dollar-quoted string constant. */
    OTHER_STRING,
    QUOTED_NAME,
    /** {@code $1}, {@code $2} and so on. */
    NUMBERED_PARAMETER,
    SYMBOL
  }

  /** The text of a {@link Kind#WORD} is in upper case. */
  public record Token(Kind kind, String text, int start, int end) {
    public boolean is(String expected) {
      return text.equals(expected);
    }
  }

  private static final int MAX_CACHED_CHARACTER_COUNT = 1 << 20;
  private static final int ENTRY_OVERHEAD_CHARACTER_COUNT = 128;
  private static final String WORD_START = "[A-Za-z_\\P{ASCII}]";

  /** Possessive groups, which match in a loop, keep long constants off the stack. */
  private static final Map<Kind, Pattern> PATTERNS =
      new EnumMap<>(
          Map.of(
              Kind.WORD, Pattern.compile("(?![eE]')" + WORD_START + "[\\w$\\P{ASCII}]*+"),
              Kind.NUMBER, Pattern.compile("\\d[\\w.]*+"),
              Kind.STRING, Pattern.compile("'(?:[^']++|'')*+'"),
              Kind.OTHER_STRING,
                  Pattern.compile(
                      "(?s)[eE]'(?:[^'\\\\]++|''|\\\\.)*+'|(\\$(?:"
                          + WORD_START
                          + "[\\w\\P{ASCII}]*+)?\\$).*?\\1"),
              Kind.QUOTED_NAME, Pattern.compile("\"(?:[^\"]++|\"\")*+\""),
              Kind.NUMBERED_PARAMETER, Pattern.compile("\\$\\d{1,5}"),
              Kind.SYMBOL, Pattern.compile("(?s)\\?\\?|[<>!]=|<>|.")));

  private final String sql;
  private final Matcher matcher;
  private int index;

  private SqlLexer(String sql) {
    this.sql = sql;
    this.matcher = requireNonNull(PATTERNS.get(Kind.WORD)).matcher(sql);
  }

  /** Returns a cache for the results of {@code parser}, since applications repeat their texts. */
  static <V> LoadingCache<String, V> createTextCache(Function<String, V> parser) {
    return Caffeine.newBuilder()
        .maximumWeight(MAX_CACHED_CHARACTER_COUNT)
        .<String, V>weigher((sql, _) -> sql.length() + ENTRY_OVERHEAD_CHARACTER_COUNT)
        .executor(Runnable::run)
        .build(parser::apply);
  }

  public static List<Token> listTokens(String sql) {
    var lexer = new SqlLexer(sql);
    List<Token> tokens = new ArrayList<>();
    for (Token token = lexer.readToken(); token != null; token = lexer.readToken()) {
      tokens.add(token);
    }
    return tokens;
  }

  /** Returns null at the end. */
  private @Nullable Token readToken() {
    skipWhitespaceAndComments();
    for (Map.Entry<Kind, Pattern> entry : PATTERNS.entrySet()) {
      if (matcher.usePattern(entry.getValue()).region(index, sql.length()).lookingAt()) {
        index = matcher.end();
        Kind kind = entry.getKey();
        String text = matcher.group();
        return new Token(
            kind, kind == Kind.WORD ? text.toUpperCase(Locale.ROOT) : text, matcher.start(), index);
      }
    }
    return null;
  }

  private void skipWhitespaceAndComments() {
    int commentDepth = 0;
    while (index < sql.length()) {
      if (sql.startsWith("/*", index)) {
        commentDepth++;
        index += 2;
      } else if (commentDepth > 0 && sql.startsWith("*/", index)) {
        commentDepth--;
        index += 2;
      } else if (commentDepth > 0 || sql.charAt(index) <= ' ') {
        index++;
      } else if (sql.startsWith("--", index)) {
        while (index < sql.length() && sql.charAt(index) != '\n' && sql.charAt(index) != '\r') {
          index++;
        }
      } else {
        return;
      }
    }
  }
}
