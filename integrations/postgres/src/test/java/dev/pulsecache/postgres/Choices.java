package dev.pulsecache.postgres;

import java.util.List;
import java.util.Random;

/** The random decisions of one run of {@link DifferentialTest}. */
final class Choices {
  /** A column type, with values and parameters that are equal although their texts differ. */
  record OddType(String sql, List<String> values, List<String> parameters) {}

  private static final List<OddType> ODD_TYPES =
      List.of(
          new OddType(
              "timestamp",
              List.of("2030-01-01 03:00", "2030-01-01 12:00", "2030-01-01 10:00"),
              List.of(
                  "offset:2030-01-01T05:00+02:00",
                  "local:2030-01-01T12:00",
                  "other:2030-01-01 10:00+05")),
          new OddType(
              "numeric",
              List.of("1", "1.50", "1.5", "NaN"),
              List.of("decimal:1.500", "int:1", "double:1.5", "other:nan")),
          new OddType(
              "char(3)", List.of("x", "x ", "y"), List.of("string:x  ", "other:y ", "string:y")),
          new OddType(
              "timestamptz",
              List.of("2030-01-01 03:00+00", "2030-01-01 14:00+02"),
              List.of(
                  "local:2030-01-01T12:00",
                  "other:2030-01-01 12:00",
                  "offset:2030-01-01T05:00+02:00")),
          new OddType(
              "real",
              List.of("0", "-0", "0.1", "0.5"),
              List.of("double:0", "double:0.1", "other:0.1", "decimal:0.5")),
          new OddType(
              "name COLLATE ignore_case",
              List.of("x", "X", "y"),
              List.of("string:x", "string:Y", "string:X")),
          new OddType(
              "char(3) COLLATE ignore_case",
              List.of("x", "X ", "y"),
              List.of("other:x", "other:Y ", "string:X")),
          new OddType(
              "uuid",
              List.of("a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11", "FFFFFFFF000000000000000000000001"),
              List.of(
                  "uuid:a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11",
                  "uuid:ffffffff-0-0-0-1",
                  "other:A0EEBC999C0B4EF8BB6D6BB9BD380A11")),
          new OddType("mood", List.of("sad", "glad"), List.of("other:sad", "other:glad")),
          new OddType(
              "interval",
              List.of("1 day", "24 hours", "1 mon"),
              List.of("other:1440 minutes", "other:30 days")));

  final OddType oddType;

  private final Random random;

  Choices(long seed) {
    this.random = new Random(seed);
    this.oddType = ODD_TYPES.get(Math.floorMod(seed, ODD_TYPES.size()));
  }

  int chooseIndex(int count) {
    return random.nextInt(count);
  }

  /** Few ids make rows meet. */
  int chooseId() {
    return 1 + chooseIndex(8);
  }

  String choose(String... alternatives) {
    return choose(List.of(alternatives));
  }

  String choose(List<String> alternatives) {
    return alternatives.get(chooseIndex(alternatives.size()));
  }
}
