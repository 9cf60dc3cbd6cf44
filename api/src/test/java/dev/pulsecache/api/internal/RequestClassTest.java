package dev.pulsecache.api.internal;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import com.fasterxml.jackson.annotation.JsonFormat;
import com.fasterxml.jackson.annotation.JsonUnwrapped;
import dev.pulsecache.api.Codec;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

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
}
