package dev.pulsecache.api.internal;

import dev.pulsecache.api.Table;
import dev.pulsecache.api.internal.RowStampTest.Change;
import dev.pulsecache.api.internal.RowStampTest.NameCodec;
import dev.pulsecache.api.internal.RowStampTest.Product;
import dev.pulsecache.api.internal.RowStampTest.ProductCodec;
import dev.pulsecache.api.internal.RowStampTest.Writer;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Each test shows an entry of docs/known-issues.md. */
class CodecKnownIssuesTest {
  private final RowStampTest row = new RowStampTest();

  @Test
  @ExpectedToFail(
      value = "A rolled-back binary codec drops the fields that it does not read",
      withExceptions = AssertionError.class)
  void refusesRollbackOfBinaryCodec() {
    var table = Table.of("rows", new ProductCodec()).withVersion(2);
    row.putRow(new Writer<>(table, new Product("cake", "nuts")));

    row.assertRefused(new Writer<>(Table.of("rows", new NameCodec()).withVersion(3), "pie"), "");
  }

  @Test
  @ExpectedToFail(
      value = "The store compares large custom JSON by path, and another element takes the path",
      withExceptions = AssertionError.class)
  void refusesRollbackThatMovesElementOfALargeRow() {
    Change change = RowStampTest.createMoveOfElement("a".repeat(100_000));
    row.putRow(change.newer().withVersion(2));

    row.assertRefused(change.older().withVersion(3), "note");
  }

  @Test
  @ExpectedToFail(value = "No type or value shows a unit", withExceptions = AssertionError.class)
  void refusesWriterWithAnotherUnit() {
    record Grams(int weight) {}
    record Kilograms(int weight) {}
    row.putRow(new Writer<>(Table.of("rows", Grams.class), new Grams(2000)));

    row.assertRefused(new Writer<>(Table.of("rows", Kilograms.class), new Kilograms(3)), "");
  }
}
