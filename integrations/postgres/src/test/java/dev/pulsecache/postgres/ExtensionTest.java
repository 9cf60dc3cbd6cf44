package dev.pulsecache.postgres;

import static dev.pulsecache.postgres.TestSql.executeSql;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.pulsecache.postgres.jdbc.Connections;
import java.sql.SQLException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Immutable functions and operators of extensions whose results have other inputs. */
final class ExtensionTest extends TrackerTestBase {
  @ParameterizedTest
  @ValueSource(
      strings = {"populate_record(NULL::validity, attributes)", "NULL::validity #= attributes"})
  void doesNotCacheRecordThatHstoreParses(String expression) {
    commitSql(
        "CREATE EXTENSION hstore; CREATE TYPE validity AS (valid_from timestamptz); ALTER TABLE prices ADD attributes hstore DEFAULT 'valid_from => now'");
    cacheQuery(new Query("SELECT attributes -> 'valid_from' FROM prices"));

    assertMissMessage(
        addQueryScript(tracker, "SELECT (" + expression + ").valid_from FROM prices"),
        "populate_record");
  }

  @Test
  void doesNotCacheNearestNeighborsOfPgvector() throws SQLException {
    assumeTrue(
        Connections.queryBoolean(
            connection, "'vector' IN (SELECT name FROM pg_available_extensions)"));
    commitSql(
        "CREATE EXTENSION vector; ALTER TABLE prices ADD embedding vector(2) DEFAULT '[3,4]'");

    assertMissMessage(
        addQueryScript(tracker, "SELECT id FROM prices ORDER BY embedding <-> '[0,0]' LIMIT 1"),
        "approximate index");
    assertThat(
            cacheQuery(
                new Query("SELECT l2_distance(embedding, '[0,0]') FROM prices WHERE id = 1")))
        .isEqualTo("5");
  }

  /** Needs no extension that the server may lack. */
  @Test
  void doesNotCacheOrderingOperatorOfAddedIndexMethod() throws SQLException {
    String sql = "SELECT id FROM prices ORDER BY point(id, cents) <-> point(0, 0) LIMIT 1";
    cacheQuery(new Query(sql));
    commitSql(
        """
        CREATE ACCESS METHOD nearest TYPE INDEX HANDLER gisthandler;
        CREATE OPERATOR CLASS nearest_points FOR TYPE point USING nearest AS OPERATOR 15 <-> (point, point) FOR ORDER BY float_ops
        """);

    assertMissMessage(addQueryScript(tracker, sql), "approximate index");
    assertThat(executeSql(connection, sql)).isEqualTo("1");
  }
}
