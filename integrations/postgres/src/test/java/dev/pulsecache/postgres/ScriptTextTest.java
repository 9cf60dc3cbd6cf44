package dev.pulsecache.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class ScriptTextTest {
  private static final String PREFIX = "BEGIN; DELETE FROM prices; ";

  @ParameterizedTest
  @ValueSource(strings = {"ROLLBACK", "abort work;", "PREPARE TRANSACTION 'first'"})
  void findsEndWithoutCommit(String ending) {
    assertThat(ScriptText.containsRollback(PREFIX + ending)).isTrue();
  }

  @ParameterizedTest
  @ValueSource(strings = {"COMMIT", "commit; -- done", "END;", "COMMIT /* ; */ WORK;;"})
  void removesFinalCommit(String ending) {
    assertThat(ScriptText.removeFinalCommit(PREFIX + ending)).isEqualTo(PREFIX);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT begin atomic FROM shifts; ",
        "CREATE FUNCTION get_one(begin atomic) RETURNS int RETURN 1; ",
        "CREATE PROCEDURE skip_order() BEGIN ATOMIC END; ",
        "CREATE FUNCTION get_one() RETURNS int BEGIN ATOMIC SELECT CASE WHEN true THEN 1 END; END; "
      })
  void findsCommitOnlyAfterFunctionBody(String sql) {
    assertThat(ScriptText.containsCommit(sql)).isFalse();
    assertThat(ScriptText.containsCommit(sql + "END")).isTrue();
    assertThat(ScriptText.removeFinalCommit(sql + "END AND NO CHAIN")).isEqualTo(sql);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "",
        "-- ; ROLLBACK; COMMIT",
        "SELECT '; ROLLBACK; COMMIT'",
        "ROLLBACK TO first",
        "ROLLBACK PREPARED 'first'",
        "COMMIT PREPARED 'first'",
        "CREATE FUNCTION get_one() RETURNS int BEGIN ATOMIC SELECT 1; END;"
      })
  void ignoresTextThatDoesNotEndTheTransaction(String ending) {
    assertThat(ScriptText.removeFinalCommit(PREFIX + ending)).isEqualTo(PREFIX + ending);
    assertThat(ScriptText.containsRollback(PREFIX + ending)).isFalse();
  }
}
