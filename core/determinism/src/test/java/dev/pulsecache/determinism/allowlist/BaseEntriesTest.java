package dev.pulsecache.determinism.allowlist;

import static org.assertj.core.api.Assertions.assertThat;

import dev.pulsecache.determinism.allowlist.Entry.Glob;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Audits the entries for all cached code against the libraries' bytecode. */
class BaseEntriesTest {
  private static final List<Glob> REVIEWED_MEMBERS =
      EntryFiles.readLogicalLines("reviewed-members.txt").stream().map(Glob::compile).toList();

  @Test
  void matchesRealMembers() throws IOException {
    assertThat(new EntryAudit("base.index").findUnmatchedPatterns()).isEmpty();
  }

  @Test
  void permitsOnlyImmutableConstants() throws Exception {
    assertThat(new EntryAudit("base.index").findMutableConstants(Profile.JAVA_HANDLER)).isEmpty();
  }

  @Test
  void reachesNoUnreviewedInput() throws IOException {
    var scanner = new InputScanner(new EntryAudit("base.index"), REVIEWED_MEMBERS);
    assertThat(scanner.findInputs()).isEmpty();
    assertThat(scanner.listUnusedReviews()).isEmpty();
  }

  @Test
  void reportsFaultyEntries() throws Exception {
    var audit = new EntryAudit("faulty-entries.txt");
    assertThat(audit.findUnmatchedPatterns())
        .containsExactly("java.lang.String: missingMethod", "java.util.MissingClass");
    assertThat(audit.findMutableConstants(Profile.JAVA_HANDLER))
        .singleElement()
        .asString()
        .startsWith("java.lang.System.in ");
    assertThat(String.join("\n", new InputScanner(audit, REVIEWED_MEMBERS).findInputs()))
        .contains(
            "<- java.util.Date.new()",
            "<- java.util.Currency.getInstance(Locale)",
            "<- java.util.Collections.shuffle(List)",
            "<- java.lang.Integer.getInteger(",
            "<- java.util.Formatter.new(File",
            "java.net.HttpURLConnection.followRedirects <-");
  }
}
