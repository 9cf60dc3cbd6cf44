package dev.pulsecache.api.internal;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.annotation.JsonAlias;
import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import dev.pulsecache.api.Codec;
import dev.pulsecache.api.internal.UnstampedRowTest.Offer;
import java.util.List;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;

/** Writes over a row that has a removed field, an earlier name or an earlier order. */
class RowMigrationTest {
  sealed interface Charge {}

  @JsonIgnoreProperties("tax")
  record Fee(int cents) implements Charge {}

  @JsonIgnoreProperties(value = "tax", ignoreUnknown = true)
  record Tip(int cents) implements Charge {}

  @JsonIgnoreProperties(ignoreUnknown = true)
  record Deposit(int cents) implements Charge {}

  record Invoice(
      @JsonTypeInfo(
              use = JsonTypeInfo.Id.SIMPLE_NAME,
              include = JsonTypeInfo.As.EXTERNAL_PROPERTY,
              property = "t")
          Charge charge) {}

  private static String formatInvoice(String subtype) {
    return "{'charge':{'cents':1,'tax':3},'t':'%s'}".formatted(subtype);
  }

  @Test
  void dropsRemovedFieldOfSubtypeWithExternalTypeId() {
    String stored = List.of(formatInvoice("Fee"), formatInvoice("Tip")).toString();

    assertThat(changeRow(Invoice[].class, stored, row -> row))
        .isEqualTo("[{'charge':{'cents':1},'t':'Fee'},{'charge':{'cents':1},'t':'Tip'}]");
  }

  @Test
  void refusesToDropFieldThatOnlyAnotherSubtypeHasRemoved() {
    String stored = List.of(formatInvoice("Fee"), formatInvoice("Deposit")).toString();

    assertThatThrownBy(() -> changeRow(Invoice[].class, stored, row -> row))
        .isInstanceOf(TypeConflictException.class)
        .hasMessageContaining("/charge/tax");
  }

  record Shoe(SortedSet<Integer> sizes, List<Integer> ranks) {}

  record Rack(List<Shoe> shoes) {}

  private static final String RACK = "{'shoes':[{'sizes':[10,9],'ranks':[2,1],'color':'red'}]}";

  @Test
  void keepsElementWhoseSortedSetHasTheEarlierOrder() {
    assertThat(changeRow(Rack.class, RACK, row -> row)).isEqualTo(RACK);
  }

  @Test
  void refusesElementWithChangedSortedSetOrReorderedList() {
    for (Shoe shoe :
        List.of(
            new Shoe(new TreeSet<>(List.of(9)), List.of(2, 1)),
            new Shoe(new TreeSet<>(List.of(9, 10)), List.of(1, 2)))) {
      assertThatThrownBy(() -> changeRow(Rack.class, RACK, _ -> new Rack(List.of(shoe))))
          .isInstanceOf(TypeConflictException.class);
    }
  }

  record Address(String city) {}

  record Customer(@JsonAlias("address") Address home, @JsonAlias("others") List<Address> offices) {}

  private static final String CUSTOMER =
      "{'address':{'city':'a','zip':1},'others':[{'city':'b','zip':2}]}";

  @Test
  void keepsUnknownFieldsBeneathAlias() {
    assertThat(
            changeRow(Customer.class, CUSTOMER, row -> new Customer(new Address("c"), row.offices)))
        .isEqualTo("{'home':{'city':'c','zip':1},'offices':[{'city':'b','zip':2}]}");
  }

  @Test
  void keepsUnknownFieldOfElementWithAlias() {
    assertThat(changeRow(Customer[].class, "[{'home':null,'others':[],'tier':3}]", row -> row))
        .isEqualTo("[{'home':null,'offices':[],'tier':3}]");
  }

  @Test
  void storeThatIgnoresTheAliasesRefusesTheWrite() {
    Codec<Customer> codec = Codec.json(Customer.class);
    String schema = JsonCodec.findSchema(codec).toString();
    byte[] stored = CUSTOMER.replace('\'', '"').getBytes(UTF_8);
    byte[] replacement = codec.encode(codec.decode(stored));
    RowSchema earlierSchema = RowSchema.parse(schema.replace("namesByAlias", "unknown"));

    assertThat(RowSchema.parse(schema).mergeUnknownFields(stored, replacement))
        .asString(UTF_8)
        .contains("zip");
    assertThatThrownBy(() -> earlierSchema.mergeUnknownFields(stored, replacement))
        .isInstanceOf(TypeConflictException.class);
  }

  private static <V> String changeRow(Class<V> type, String stored, UnaryOperator<V> change) {
    return UpdateVersionsTest.applyUpdate(
            Codec.json(type),
            stored.replace('\'', '"'),
            Codec.json(Integer.class),
            "0",
            (row, _) -> change.apply(row))
        .replace('"', '\'');
  }

  record Promotion(List<Offer> current, List<Offer> pending) {}

  private static final String PROMOTION =
      "{'current':[{'price':{'cents':1}}],'pending':[{'price':{'cents':2,'x':7}}]}";

  @Test
  void refusesToMoveRecordWithUnknownCustomFieldOverAnotherOne() {
    UnaryOperator<Promotion> move = row -> new Promotion(row.pending, List.of());

    assertThatThrownBy(() -> changeRow(Promotion.class, PROMOTION, move))
        .hasMessageContaining("/pending/price/x");
    assertThat(changeRow(Promotion.class, PROMOTION.replace(",'x':7", ""), move))
        .isEqualTo("{'current':[{'price':{'cents':2}}],'pending':[]}");
  }

  @Test
  void removesRecordWithUnknownCustomFieldIfNoneOfItsTypeRemains() {
    assertThat(changeRow(Promotion.class, PROMOTION, _ -> new Promotion(List.of(), List.of())))
        .isEqualTo("{'current':[],'pending':[]}");
  }

  record Listing(@JsonAlias("old") Offer offer) {}

  @Test
  void refusesToLoseFieldOfCustomValueBeneathAlias() {
    assertThatThrownBy(
            () -> changeRow(Listing.class, "{'old':{'price':{'cents':2,'x':7}}}", row -> row))
        .hasMessageContaining("/old/price/x");
    assertThat(changeRow(Listing.class, "{'old':{'price':{'cents':2}}}", row -> row))
        .isEqualTo("{'offer':{'price':{'cents':2}}}");
  }
}
