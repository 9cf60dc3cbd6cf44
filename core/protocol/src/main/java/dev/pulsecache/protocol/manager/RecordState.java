package dev.pulsecache.protocol.manager;

/**
 * The states of the records of one {@link StampedTable}. The first constant of an implementing enum
 * is {@code FREE}, and the second {@code VALID}.
 */
interface RecordState<S extends Enum<S>> {
  boolean canTransitionTo(S next);
}
