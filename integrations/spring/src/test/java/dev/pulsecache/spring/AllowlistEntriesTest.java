package dev.pulsecache.spring;

import static org.assertj.core.api.Assertions.assertThat;

import dev.pulsecache.determinism.allowlist.EntryAudit;
import dev.pulsecache.determinism.allowlist.Profile;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Audits the integrations' entries, whose libraries are on this module's class path. */
class AllowlistEntriesTest {
  @ParameterizedTest
  @ValueSource(
      strings = {
        "handler.txt",
        "jdbc.txt",
        "spring/threads.txt",
        "spring/core.txt",
        "spring/web.txt",
        "spring/security.txt",
        "spring/data.txt",
        "spring/jpa.txt"
      })
  void matchesRealMembersAndImmutableConstants(String resource) throws Exception {
    Profile profile = resource.startsWith("spring") ? Profile.SPRING : Profile.JAVA_HANDLER;
    var audit = new EntryAudit(resource);
    // MyBatis-Spring is not among the test dependencies.
    assertThat(audit.findUnmatchedPatterns()).isSubsetOf("org.mybatis.spring.SqlSessionTemplate");
    assertThat(audit.findMutableConstants(profile)).isEmpty();
  }
}
