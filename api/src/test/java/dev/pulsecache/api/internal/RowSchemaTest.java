package dev.pulsecache.api.internal;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.annotation.JsonAlias;
import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import dev.pulsecache.api.Codec;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RowSchemaTest {
  record Item(int id) {}

  @JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME, property = "t")
  sealed interface Payment {}

  record Card(int id) implements Payment {}

  record Cash(int id) implements Payment {}

  @JsonIgnoreProperties("removed")
  record Cart(
      @JsonAlias("oldName") int n,
      List<Item> list,
      Map<String, Item> map,
      Optional<Cart> next,
      Payment pay) {}

  private static String merge(String stored, String replacement) {
    RowSchema schema = RowSchema.parse(JsonCodec.findSchema(Codec.json(Cart.class)).toString());
    return new String(
        schema.mergeUnknownFields(stored.getBytes(UTF_8), replacement.getBytes(UTF_8)), UTF_8);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          {"x":[-0.0,1.10,1E400,"é"],"n":1}       | {"n":2}                 | {"x":[-0.0,1.10,1E400,"é"],"n":2}
          {"next":{"next":{"n":1,"x":1}}}         | {"next":{"next":{"n":2}}} | {"next":{"next":{"n":2,"x":1}}}
          {"next":{"n":1,"x":1}}                  | {"next":null}           | {"next":null}
          {"removed":1,"oldName":1,"n":1,"x":1}   | {}                      | {"x":1}
          {"map":{"a":{"id":1,"x":1},"b":{"x":2}}} | {"map":{"a":{"id":2}}} | {"map":{"a":{"id":2,"x":1}}}
          {"pay":{"t":"Card","id":1,"x":1}}       | {"pay":{"t":"Card","id":2}} | {"pay":{"t":"Card","id":2,"x":1}}
          {"pay":{"t":"Card","id":1,"x":1}}       | {"pay":{"t":"Cash","id":1}} | {"pay":{"t":"Cash","id":1}}
          {"list":[{"id":1,"x":1}]}               | {"list":[{"id":0},{"id":1}]} | {"list":[{"id":0},{"id":1,"x":1}]}
          {"list":[{"id":1,"x":1},{"id":2,"x":2}]} | {"list":[{"id":2}]}    | {"list":[{"id":2,"x":2}]}
          {"list":[{"id":1,"x":null}]}            | {"list":[{"id":2}]}     | {"list":[{"id":2}]}
          not JSON                                | {"n":1}                 | {"n":1}
          """)
  void writeChangesOnlyDeclaredFields(String stored, String replacement, String expected) {
    assertThat(merge(stored, replacement)).isEqualTo(expected);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          {"list":[{"id":1,"x":1}]}                | {"list":[{"id":2}]}
          {"list":[{"id":1,"x":1},{"id":1,"x":2}]} | {"list":[{"id":1}]}
          """)
  void refusesWriteThatMayLoseFieldOfListElement(String stored, String replacement) {
    assertThatThrownBy(() -> merge(stored, replacement))
        .isInstanceOf(TypeConflictException.class)
        .hasMessageContaining("field 'x'");
  }
}
