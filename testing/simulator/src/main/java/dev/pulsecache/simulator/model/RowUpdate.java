package dev.pulsecache.simulator.model;

/** Sets a row to {@code value}, or deletes it if that is {@link StoreRead#ABSENT}. */
public record RowUpdate(StoreRead row, long value) {
  @Override
  public String toString() {
    return row.key() + "=" + value;
  }
}
