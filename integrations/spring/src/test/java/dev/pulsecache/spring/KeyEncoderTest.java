package dev.pulsecache.spring;

import static org.assertj.core.api.Assertions.assertThat;

import com.nimbusds.jwt.JWTClaimsSet;
import dev.pulsecache.spring.keys.KeyEncoder;
import java.io.InputStream;
import java.math.BigDecimal;
import java.sql.Timestamp;
import java.text.ParseException;
import java.time.OffsetDateTime;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.springframework.data.domain.PageRequest;
import org.springframework.data.domain.Sort;
import org.springframework.http.HttpHeaders;

class KeyEncoderTest {
  private static class Base {
    int id;

    @SuppressWarnings("unused") // The encoder reads it.
    Object reference;
  }

  /** Like an entity, it is equal to any other with the same id. */
  private static final class Derived extends Base {
    @SuppressWarnings("unused") // The encoder reads it.
    private final String name;

    Derived(int id, String name) {
      this.id = id;
      this.name = name;
    }

    @Override
    public boolean equals(Object other) {
      return other instanceof Derived derived && derived.id == id;
    }

    @Override
    public int hashCode() {
      return id;
    }
  }

  @Test
  void givesEqualEncodingsOnlyToIndistinguishableValues() {
    Supplier<List<Object>> values =
        () -> {
          var cycle = new Derived(1, "a");
          cycle.reference = cycle;
          return Arrays.asList(
              null,
              "-",
              "1",
              1,
              1L,
              0.0,
              -0.0,
              new BigDecimal("1.1"),
              new BigDecimal("1.10"),
              Timestamp.valueOf("2020-01-01 00:00:00.000001"),
              Timestamp.valueOf("2020-01-01 00:00:00.000002"),
              OffsetDateTime.parse("2020-01-01T02:00+02:00"),
              OffsetDateTime.parse("2020-01-01T00:00Z"),
              new LinkedHashSet<>(List.of("a", "b")),
              new LinkedHashSet<>(List.of("b", "a")),
              List.of("ab", "c"),
              List.of("a", "bc"),
              List.of(List.of("a"), List.of()),
              List.of(List.of(), List.of("a")),
              Map.of("a", "b"),
              Map.of("b", "a"),
              Optional.empty(),
              Optional.of(""),
              new int[] {1, 2},
              new int[] {12},
              new byte[] {1},
              PageRequest.of(0, 2, Sort.by("id")),
              PageRequest.of(0, 2, Sort.by("id").descending()),
              new HttpHeaders(),
              new Derived(1, "a"),
              new Derived(2, "a"),
              new Derived(1, "b"),
              cycle);
        };
    List<String> encodings = values.get().stream().map(KeyEncoder::encodeValue).toList();
    assertThat(encodings).doesNotContainNull().doesNotHaveDuplicates();
    assertThat(values.get()).map(KeyEncoder::encodeValue).isEqualTo(encodings);
  }

  @Test
  void encodesNestedJwtClaimRepeatably() throws ParseException {
    Object claim = JWTClaimsSet.parse("{\"realm\": {\"roles\": [\"admin\"]}}").getClaim("realm");

    assertThat(KeyEncoder.encodeValue(claim)).isNotNull().isEqualTo(KeyEncoder.encodeValue(claim));
  }

  @Test
  void refusesValuesWithHiddenStateOrExcessiveDepth() {
    List<Object> nested = new ArrayList<>();
    for (int depth = 0; depth < 10_000; depth++) {
      nested = List.of(nested);
    }
    for (Object value :
        List.of(new Object(), new AtomicInteger(), InputStream.nullInputStream(), nested)) {
      assertThat(KeyEncoder.encodeValue(List.of(value))).isNull();
    }
  }
}
