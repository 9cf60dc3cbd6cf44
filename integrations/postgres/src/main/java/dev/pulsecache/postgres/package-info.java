/**
 * Caches results that are derived from PostgreSQL. {@link dev.pulsecache.postgres.PostgresTracker}
 * is the entry point. The application supplies the PostgreSQL JDBC driver and the pool.
 *
 * <p>This package has the public API and the JDBC wrappers: {@code TrackedConnection} leads to
 * {@code QueryTracker} for a query and to {@code Commits} for a commit. The subpackages are
 * internal, and may change in any release.
 */
@NullMarked
package dev.pulsecache.postgres;

import org.jspecify.annotations.NullMarked;
