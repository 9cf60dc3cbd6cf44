package dev.pulsecache.postgres;

/** The outcome of declaring a query that another process runs. */
public sealed interface ExternalDeclaration {
  /** Returns one text: the fingerprint of the session, or why grants do not protect it. */
  String SESSION_QUERY =
      "SELECT coalesce(problem, pulse.find_outdated_default(), fingerprint::text) FROM pulse.get_session(false)";

  /** Grants protect the query if {@link #SESSION_QUERY} returns {@code session} where it ran. */
  record Tracked(String session) implements ExternalDeclaration {}

  /** The result is not cached, for the reason in {@code detail}. */
  record Untracked(String detail) implements ExternalDeclaration {}
}
