package dev.pulsecache.postgres;

import java.util.List;

/** Generates a schema, and writes and migrations for it. Some of those fail, which is harmless. */
final class ChangeGenerator {
  static final List<String> TAGS = List.of("x", "X", "y", "z");

  /** The sessions in which queries run. The one without settings uses the simple protocol. */
  static final List<String> SESSION_SETTINGS =
      List.of(
          "SET TimeZone = 'UTC'",
          "SET TimeZone = 'Asia/Tokyo'; SET search_path = tenant, public",
          "SET ROLE reader",
          "");

  /** DDL that passes no barrier. */
  static final String ROW_TYPE_CHANGE =
      "ALTER TABLE row_type RENAME low TO swap; ALTER TABLE row_type RENAME high TO low; ALTER TABLE row_type RENAME swap TO high";

  private static final List<String> TABLES = List.of("a", "b", "c", "d", "untracked");

  private static final String SHARED_POLICY =
      "CREATE POLICY shared ON b TO readers, postgres USING (id < 4);";

  private final Choices choices;

  ChangeGenerator(Choices choices) {
    this.choices = choices;
  }

  String generateSchema() {
    var sql =
        new StringBuilder(
            """
            CREATE SCHEMA tenant;
            CREATE TYPE mood AS ENUM ('sad', 'glad');
            CREATE COLLATION ignore_case (provider = icu, locale = 'und-u-ks-level2', deterministic = false);
            CREATE TABLE a (id int PRIMARY KEY, ref bigint, tag %s, odd %s, val int);
            CREATE INDEX ON a (ref); CREATE INDEX ON a (tag); CREATE INDEX ON a (odd);
            CREATE TABLE b (LIKE a INCLUDING ALL);
            CREATE TABLE untracked (LIKE a INCLUDING ALL);
            CREATE TABLE c (LIKE a INCLUDING ALL) PARTITION BY RANGE (id);
            CREATE TABLE c_low PARTITION OF c FOR VALUES FROM (0) TO (5);
            CREATE TABLE c_high PARTITION OF c FOR VALUES FROM (5) TO (99);
            ALTER TABLE b ENABLE ROW LEVEL SECURITY;
            CREATE TABLE d (LIKE a INCLUDING ALL);
            CREATE TABLE d_parent (LIKE a INCLUDING ALL) PARTITION BY RANGE (id);
            SELECT pulse.track_table('d');
            ALTER TABLE d_parent ATTACH PARTITION d DEFAULT;
            CREATE TABLE row_type (low int, high int);
            CREATE FUNCTION format_mood(mood) RETURNS json LANGUAGE sql AS 'SELECT to_json(sum(val)) FROM untracked';
            CREATE CAST (mood AS json) WITH FUNCTION format_mood;
            """
                .formatted(
                    choices.choose("varchar(5)", "text COLLATE ignore_case"),
                    choices.oddType.sql()));
    sql.append(SHARED_POLICY)
        .append(generatePolicy())
        .append(generateFunction())
        .append(generateViews());
    for (int index = 0; index < 8 * TABLES.size(); index++) {
      sql.append(generateUpsert(TABLES.get(index % TABLES.size())));
    }
    return sql
        + "GRANT USAGE ON SCHEMA public TO reader; SELECT pulse.track_table('a'), pulse.track_table('b'), pulse.track_table('c')";
  }

  String generateWrite() {
    String table =
        choices.choose("a", "a", "b", "b", "c", "c", "d_parent", "untracked", "tenant.a");
    String where = " WHERE id = " + choices.chooseId();
    return switch (choices.chooseIndex(8)) {
      case 0 -> "DELETE FROM " + table + where;
      case 1 -> "UPDATE " + table + " SET id = " + choices.chooseId() + where;
      case 2, 3 -> "UPDATE " + table + " SET val = " + choices.chooseIndex(100) + where;
      default -> generateUpsert(table);
    };
  }

  String generateMigration() {
    String alter = "DROP VIEW joined, grouped; ALTER TABLE " + choices.choose("a", "b");
    return switch (choices.chooseIndex(18)) {
      case 0 ->
          "ALTER TABLE a RENAME TO swap; ALTER TABLE b RENAME TO a; ALTER TABLE swap RENAME TO b";
      case 1 ->
          alter
              + " ALTER ref TYPE "
              + choices.choose("int", "bigint", "numeric")
              + ";"
              + generateViews();
      case 2 ->
          alter
              + " ALTER tag TYPE "
              + choices.choose("text", "text COLLATE ignore_case")
              + ";"
              + generateViews();
      case 3, 4 -> generateViews();
      case 5 -> generatePolicy();
      case 6 -> generateFunction();
      case 7 -> "ALTER TABLE b " + choices.choose("ENABLE", "DISABLE") + " ROW LEVEL SECURITY";
      case 8 ->
          choices.choose(
              "ALTER TABLE c DETACH PARTITION c_high",
              "ALTER TABLE c ATTACH PARTITION c_high FOR VALUES FROM (5) TO (99)");
      case 9 ->
          "CREATE TABLE tenant.a (LIKE b INCLUDING ALL);"
              + choices.choose("", "SELECT pulse.track_table('tenant.a')");
      case 10 -> "DROP TABLE tenant.a";
      case 11 -> "ALTER TABLE d_parent ALTER val TYPE int USING val + 1";
      case 12 ->
          "ALTER TABLE d_parent RENAME ref TO swap; ALTER TABLE d_parent RENAME val TO ref; ALTER TABLE d_parent RENAME swap TO val";
      case 13 -> "SELECT pulse.track_table('d_parent')";
      case 14 -> "DROP OWNED BY readers";
      case 15 -> ROW_TYPE_CHANGE;
      case 16 -> "DROP POLICY IF EXISTS shared ON b;" + SHARED_POLICY;
      default -> "TRUNCATE " + choices.choose("c_low", "tenant.a");
    };
  }

  private String generateUpsert(String table) {
    return ("INSERT INTO %s VALUES (%d, %s, '%s', '%s', %d) ON CONFLICT (id) DO UPDATE"
            + " SET (ref, tag, odd, val) = (excluded.ref, excluded.tag, excluded.odd, excluded.val);")
        .formatted(
            table,
            choices.chooseId(),
            choices.chooseIndex(8) == 0 ? "NULL" : choices.chooseId(),
            choices.choose(TAGS),
            choices.choose(choices.oddType.values()),
            choices.chooseIndex(100));
  }

  private String generateViews() {
    return """
        CREATE OR REPLACE VIEW joined AS SELECT x.id, y.ref, x.tag, x.odd, y.val FROM a x %s b y ON y.id = x.%s;
        CREATE OR REPLACE VIEW grouped AS SELECT id, ref, tag, odd, (sum(val) OVER (PARTITION BY %s))::int AS val FROM c;
        GRANT SELECT ON ALL TABLES IN SCHEMA public TO reader;
        """
        .formatted(
            choices.choose("JOIN", "LEFT JOIN"),
            choices.choose("id", "ref"),
            choices.choose("ref", "tag"));
  }

  private String generatePolicy() {
    return "DROP POLICY IF EXISTS visible ON b; CREATE POLICY visible ON b USING (%s);"
        .formatted(
            choices.choose(
                "val < 70",
                "EXISTS (SELECT FROM c WHERE c.id = b.id)",
                "id IN (SELECT id FROM c WHERE val > 20)"));
  }

  private String generateFunction() {
    return "CREATE OR REPLACE FUNCTION count_related(numeric) RETURNS bigint %s LANGUAGE sql AS 'SELECT count(*) FROM %s WHERE ref = $1';"
        .formatted(choices.choose("STABLE", "IMMUTABLE"), choices.choose(TABLES));
  }
}
