/**
 * Caches results that are derived from PostgreSQL. {@link dev.pulsecache.postgres.PostgresTracker}
 * is the entry point. The application supplies the PostgreSQL JDBC driver and the pool.
 *
 * <p>The implementation is package-private. Read each part from its first class:
 *
 * <ul>
 *   <li>JDBC wrappers: {@code TrackedConnection}, {@code TrackedStatement}
 *   <li>A query's dependencies: {@code QueryTracker}, {@code QueryAnalyzer}, {@code RowNarrower}
 *   <li>A commit's barrier: {@code Commits}, {@code BlockWriter}, {@code BlockResolver}
 *   <li>The state of the database and the store: {@code DatabaseMonitor}, {@code StoreAccess}
 * </ul>
 */
@NullMarked
package dev.pulsecache.postgres;

import org.jspecify.annotations.NullMarked;
