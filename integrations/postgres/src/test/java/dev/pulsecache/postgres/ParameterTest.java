package dev.pulsecache.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import dev.pulsecache.protocol.UnsavedReason;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Parameters and casts whose value in the comparison is not the one that was bound. */
final class ParameterTest extends TrackerTestBase {
  private static final String UPDATE = "UPDATE prices SET cents = 5 WHERE id = 1";

  @ParameterizedTest
  @ValueSource(strings = {"?::text[]", "?::varchar[]", "?::text::varchar[]"})
  void tracksElementsOfTextThatIsCastToArray(String array) {
    var query =
        new Query(
            "SELECT cents FROM prices WHERE category = ANY (" + array + ")", "string:{fish,fruit}");

    assertStaysCached(query, "UPDATE prices SET cents = 1 WHERE id = 2");
    assertFresh(query, "100", UPDATE, "5");
  }

  @Test
  void doesNotCacheNumberedPlaceholderOfJdbcStatement() {
    cacheQuery(createPriceQuery(1));
    assertUncacheable(
        new Query("SELECT cents FROM prices WHERE cents > 0 AND cents > ? AND id = $1", "int:1"),
        "100",
        UnsavedReason.UNTRACKED_STATEMENT);
  }

  /** As a {@code char(n)}, the parameter loses its trailing space in both comparisons. */
  @Test
  void doesNotCacheExternalParameterWithSeveralTypes() {
    commitSql("ALTER TABLE prices ADD code char(6)");
    cluster.callUntilCached(
        READER, SCRIPT, addDeclaration("SELECT FROM prices WHERE cents > $1 AND id = $1", "1"));

    assertUncacheable(
        SCRIPT,
        addDeclaration("SELECT FROM prices WHERE code = $1 AND category = $1", "fruit "),
        UnsavedReason.UNTRACKED_STATEMENT);
  }

  /** In some time zone, each of the two days is that of the delivery. */
  @ParameterizedTest
  @ValueSource(strings = {"2030-03-01", "2030-03-02"})
  void externalJoinDoesNotAssumeTimeZone(String day) {
    commitSql(
        """
        ALTER TABLE prices ADD delivery timestamptz DEFAULT '2030-03-02 01:30Z';
        CREATE TABLE fees (day date PRIMARY KEY); SELECT pulse.track_table('fees')
        """);
    int script =
        addDeclaration("SELECT FROM prices JOIN fees ON day = delivery::date WHERE id = $1", "1");
    cluster.callUntilCached(READER, SCRIPT, script);

    commitSql("INSERT INTO fees VALUES ('" + day + "')");

    assertThat(cluster.isCached(READER, SCRIPT, script)).isFalse();
  }

  /** Go writes the bytes 1, 2, 3 as this text in JSON, which is another valid value in SQL. */
  @Test
  void externalQueryDoesNotAssumeEncodingOfBytes() {
    commitSql("CREATE TABLE tokens (hash bytea PRIMARY KEY); SELECT pulse.track_table('tokens')");
    int script = addDeclaration("SELECT FROM tokens WHERE hash = $1", "AQID");
    cluster.callUntilCached(READER, SCRIPT, script);

    commitSql("INSERT INTO tokens VALUES (decode('AQID', 'base64'))");

    assertThat(cluster.isCached(READER, SCRIPT, script)).isFalse();
  }

  @Test
  void doesNotCacheTimeThatTakesTheCurrentOffset() {
    assertUncacheable(
        new Query("SELECT timetz '12:00' IS NULL"), "f", UnsavedReason.UNTRACKED_FUNCTION);
  }

  @Test
  void doesNotTrustImmutableFunctionOutsideKnownExtensions() {
    commitSql("CREATE FUNCTION draw() RETURNS float8 LANGUAGE internal IMMUTABLE AS 'drandom'");

    assertUncacheable(new Query("SELECT draw() < 2"), "t", UnsavedReason.UNTRACKED_FUNCTION);
  }

  private static int addDeclaration(String sql, String parameter) {
    return addScript(
        context -> tracker.declareExternalStatement(context, sql, List.of(parameter)).toString());
  }
}
