package dev.pulsecache.api.internal;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import com.fasterxml.jackson.annotation.JsonAlias;
import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonFormat;
import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.annotation.JsonUnwrapped;
import dev.pulsecache.api.Codec;
import java.math.BigDecimal;
import java.sql.Timestamp;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TimeZone;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Request bodies of classes that are no records. */
class RequestClassTest {
  static final class Address {
    public String city = "";
  }

  static final class Delivery {
    public String name = "";
    @JsonUnwrapped public Address address = new Address();

    @JsonUnwrapped(prefix = "billing_")
    public Address billingAddress = new Address();
  }

  static final class Order {
    private @Nullable String note;

    public @Nullable String getNote() {
      return note;
    }

    public void setNote(String note) {
      this.note = note;
    }
  }

  @JsonFormat(with = JsonFormat.Feature.ACCEPT_CASE_INSENSITIVE_PROPERTIES)
  static final class Customer {
    public String name = "";
  }

  static final class Basket {
    public List<Long> ids = List.of();
    public List<@Nullable Long> gaps = List.of();
  }

  private static <T> T decodeBody(Class<T> type, String json) {
    return Codec.json(type).decodeRequestBody(json.replace('\'', '"').getBytes(UTF_8));
  }

  @Test
  void requiresFieldsOfUnwrappedObjects() {
    assertThat(
            decodeBody(Delivery.class, "{'name':'Ann','city':'Leeds','billing_city':'York'}")
                .billingAddress
                .city)
        .isEqualTo("York");
    assertThatIllegalArgumentException()
        .isThrownBy(() -> decodeBody(Delivery.class, "{'name':'Ann','city':'Leeds'}"))
        .withMessageContaining("billing_city");
  }

  @Test
  void acceptsMissingNullableFieldWithPlainSetter() {
    assertThat(decodeBody(Order.class, "{}").getNote()).isNull();
  }

  @Test
  void acceptsOtherCaseOnlyIfDeclared() {
    assertThat(decodeBody(Customer.class, "{'NAME':'Ann'}").name).isEqualTo("Ann");
    assertThatIllegalArgumentException()
        .isThrownBy(() -> decodeBody(Address.class, "{'CITY':'Leeds'}"));
  }

  @Test
  void refusesNullElementUnlessNullable() {
    assertThat(decodeBody(Basket.class, "{'ids':[1],'gaps':[null]}").gaps).hasSize(1);
    assertThatIllegalArgumentException()
        .isThrownBy(() -> decodeBody(Basket.class, "{'ids':[1,null],'gaps':[]}"))
        .withMessageContaining("ids");
  }

  static final class Price {
    public BigDecimal price = BigDecimal.ONE;
    public @Nullable BigDecimal discount;
  }

  record Zone(TimeZone zone) {}

  record Moment(Timestamp time) {}

  @SuppressWarnings("ArrayRecordComponent") // Never compared.
  record Weights(float[] weights) {}

  record Line(@JsonAlias("qty") int quantity, @Nullable BigDecimal price) {}

  static class GeneratedCart {
    private final List<String> items = new ArrayList<>();
    private final boolean isGift = false;
    private final double weight = 2;

    @JsonProperty(access = JsonProperty.Access.READ_ONLY)
    private final int id = 1;

    public List<String> getItems() {
      return items;
    }

    public boolean isGift() {
      return isGift;
    }

    public double getWeight() {
      return weight;
    }

    public int getId() {
      return id;
    }

    public int getItemCount() {
      return items.size();
    }
  }

  @JsonInclude(JsonInclude.Include.NON_EMPTY)
  static class PrefixedCart {
    private final List<String> itemList = new ArrayList<>();
    private int storedQuantity;

    public List<String> getItems() {
      return itemList;
    }

    public int getQuantity() {
      return storedQuantity;
    }

    public void setQuantity(int quantity) {
      storedQuantity = quantity;
    }

    public int getTotal() {
      return 2 * storedQuantity;
    }
  }

  static class MemoizingCart {
    private final int limitValue = 10;
    private String cachedLabel;

    public Integer getLimit() {
      return limitValue;
    }

    public String getLabel() {
      cachedLabel = "cart";
      return cachedLabel;
    }
  }

  static class TwoListCart {
    private final List<String> itemList = new ArrayList<>();
    private List<String> noteList = List.of();

    public List<String> getItems() {
      return itemList;
    }

    public List<String> getNotes() {
      return noteList;
    }

    public void setNotes(List<String> notes) {
      noteList = notes;
    }
  }

  @Test
  @ExpectedToFail(
      value = "By its type, the final field could be that of the settable property",
      withExceptions = AssertionError.class)
  void refusesValueForUnsettableFieldBesideSettableOneOfItsType() {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> decodeBody(TwoListCart.class, "{'notes':[],'items':['milk']}"));
  }

  static class DelegatingCart {
    private final String owner;

    @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
    DelegatingCart(Map<String, String> fields) {
      owner = fields.get("owner").strip();
    }

    public String getOwner() {
      return owner;
    }
  }

  @Test
  void passesEveryFieldToADelegatingCreator() {
    assertThat(decodeBody(DelegatingCart.class, "{'owner':' alice'}"))
        .extracting("owner")
        .isEqualTo("alice");
  }

  static class UnwrappedCart {
    @JsonUnwrapped(prefix = "cart_")
    public GeneratedCart cart;
  }

  static Stream<Arguments> listValidAndInvalidBodies() {
    return Stream.of(
        Arguments.of(
            GeneratedCart.class,
            "items",
            "{'items':[],'itemCount':7,'id':7}",
            "{'items':['milk']}"),
        Arguments.of(GeneratedCart.class, "gift", "{'gift':false}", "{'gift':true}"),
        Arguments.of(GeneratedCart.class, "weight", "{'weight':2}", "{'weight':null}"),
        Arguments.of(
            PrefixedCart.class,
            "items",
            "{'quantity':1,'items':[],'total':7}",
            "{'quantity':1,'items':['milk']}"),
        Arguments.of(MemoizingCart.class, "limit", "{'limit':10,'label':'old'}", "{'limit':50}"),
        Arguments.of(UnwrappedCart.class, "items", "{'cart_items':[]}", "{'cart_items':['milk']}"),
        Arguments.of(Price.class, "price", "{'price':'2','discount':''}", "{'price':''}"),
        Arguments.of(Zone.class, "zone", "{'zone':'Europe/Berlin'}", "{'zone':'Europe/Berlinn'}"),
        Arguments.of(Zone.class, "zone", "{'zone':'GMT'}", "{'zone':'+02:00'}"),
        Arguments.of(
            Moment.class, "time", "{'time':'2030-01-01T00:00:00Z'}", "{'time':1700000000}"),
        Arguments.of(Weights.class, "weights", "{'weights':[1.5,2]}", "{'weights':[1.5,1e60]}"),
        Arguments.of(Line.class, "quantity", "{'qty':2}", "{'quantity':1,'qty':2}"));
  }

  @ParameterizedTest
  @MethodSource("listValidAndInvalidBodies")
  void refusesValueThatWouldDecodeAsAnother(
      Class<?> type, String field, String validBody, String invalidBody) {
    assertThat(decodeBody(type, validBody)).isInstanceOf(type);
    assertThatIllegalArgumentException()
        .isThrownBy(() -> decodeBody(type, invalidBody))
        .withMessageContaining(field);
  }

  @Test
  void keepsDecimalDigitsBesideAlias() {
    assertThat(decodeBody(Line.class, "{'qty':2,'price':0.10000000000000000010}"))
        .isEqualTo(new Line(2, new BigDecimal("0.10000000000000000010")));
  }
}
