package dev.pulsecache.determinism;

import static dev.pulsecache.determinism.CheckedRunTest.findMember;
import static org.assertj.core.api.Assertions.assertThat;

import java.text.DecimalFormat;
import java.text.MessageFormat;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.StringJoiner;
import java.util.function.Supplier;
import java.util.logging.Level;
import java.util.logging.Logger;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.json.JsonMapper;

/** A log level, a client's own state and a country's currency must not reach a result. */
class UntrackedStateTest {
  private static final Logger LOGGER = Logger.getLogger(UntrackedStateTest.class.getName());
  private static final Object UNTYPED_LOGGER = LOGGER;
  private static final Map<String, Logger> LOGGERS = Map.of("a", LOGGER);
  private static final Service SERVICE = new Service(LOGGER);
  private static final String LOGGER_TEXT = Logger.class.getName() + ".toString";

  record Service(Logger logger) {}

  record Line(String sku, List<String> tags) {}

  static class Product {
    private final List<String> tags = new ArrayList<>(List.of("a"));

    String getFirstTag() {
      return tags.getFirst();
    }

    String takeFirstTag() {
      return tags.removeFirst();
    }

    @Override
    public String toString() {
      return new StringJoiner(", ").add(getFirstTag()).add("" + tags.size()).toString();
    }
  }

  static final class ConsumingProduct extends Product {
    @Override
    String getFirstTag() {
      return takeFirstTag();
    }
  }

  record Cursor(List<String> names) {
    @Override
    public String toString() {
      return names.removeFirst();
    }
  }

  @BeforeAll
  static void instrumentTests() {
    CheckedRunTest.instrumentTests();
  }

  private static <T> T logValue(T value) {
    LOGGER.log(Level.FINE, "{0}", value);
    return value;
  }

  @Test
  void permitsOrdinaryLogging() {
    Supplier<?> code =
        () -> {
          var product = new Product();
          Line line = logValue(new Line("a", List.of()));
          Logger logger = Objects.requireNonNull(SERVICE.logger());
          logger.fine(() -> "tag " + product.getFirstTag() + line.sku());
          if (logger.isLoggable(Level.FINE)) {
            logger.fine(String.format("%s %d", product, line.tags().size()));
          }
          Stream.of("a").forEach(logger::fine);
          return product;
        };

    assertThat(findMember(code)).isNull();
  }

  @Test
  void refusesLogStatementThatChangesObject() {
    Supplier<?> guarded =
        () -> {
          var product = new Product();
          if (LOGGER.isLoggable(Level.FINE)) {
            LOGGER.fine(product.takeFirstTag());
          }
          return product;
        };
    Supplier<?> supplied =
        () -> {
          var product = new Product();
          LOGGER.fine(product::takeFirstTag);
          return product;
        };

    assertThat(findMember(guarded)).isEqualTo(Logger.class.getName() + ".isLoggable");
    assertThat(findMember(supplied)).isEqualTo(Logger.class.getName() + ".fine");
  }

  @Test
  void refusesLoggingTogetherWithOverrideThatChangesObject() {
    String member = Cursor.class.getName() + ".toString";

    assertThat(findMember(() -> new Cursor(List.of()))).isNull();
    assertThat(findMember(() -> logValue(new Cursor(List.of())))).isEqualTo(member);
    assertThat(findMember(() -> logValue(new Cursor(List.of())), member)).isNull();
    assertThat(findMember(() -> logValue(new ConsumingProduct())))
        .isEqualTo(ConsumingProduct.class.getName() + ".getFirstTag");
  }

  @Test
  void refusesTextOrJsonOfClient() {
    assertThat(findMember(() -> "" + LOGGER)).isEqualTo(LOGGER_TEXT);
    assertThat(findMember(() -> LOGGER.toString())).isEqualTo(LOGGER_TEXT);
    assertThat(findMember(() -> LOGGER)).isEqualTo(LOGGER_TEXT);
    assertThat(findMember(() -> String.format("%s", Logger.getLogger("a")))).isEqualTo(LOGGER_TEXT);
    assertThat(findMember(() -> new JsonMapper().writeValueAsString(List.of(LOGGER).size())))
        .isEqualTo(LOGGER_TEXT);
    assertThat(findMember(() -> "" + UNTYPED_LOGGER)).isEqualTo(LOGGER_TEXT);
    assertThat(findMember(() -> "" + LOGGERS)).isEqualTo(LOGGER_TEXT);
    assertThat(findMember(() -> "" + SERVICE)).isEqualTo(Service.class.getName() + ".toString");
    assertThat(findMember(() -> "" + LOGGER, LOGGER_TEXT)).isNull();
  }

  @Test
  void followsClientThroughBranchesAndLoops() {
    Supplier<?> code =
        () -> {
          Object previous = "none";
          var text = new StringBuilder();
          for (long index = 0; index < 2; index++) {
            text.append(previous);
            previous = index == 0 ? LOGGER : "other";
          }
          return text;
        };

    assertThat(findMember(code)).isEqualTo(LOGGER_TEXT);
  }

  @Test
  void permitsOnlyNumberPatternWithoutCurrency() {
    assertThat(findMember(() -> new DecimalFormat("#,##0.00").format(1))).isNull();
    assertThat(findMember(() -> MessageFormat.format("{0,number} {1}", 1, "currency"))).isNull();
    assertThat(findMember(() -> new MessageFormat("{0}").format(new Object[] {1}))).isNull();
    assertThat(findMember(() -> new DecimalFormat("¤0"))).isEqualTo("java.text.DecimalFormat.new");
    assertThat(findMember(() -> MessageFormat.format("{0,number, Currency}", 1)))
        .isEqualTo("java.text.MessageFormat.format");
    assertThat(findMember(() -> Stream.of("¤0").map(DecimalFormat::new)))
        .isEqualTo("java.text.DecimalFormat.new");
  }
}
