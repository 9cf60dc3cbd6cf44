/**
 * Caches results that are derived from PostgreSQL. {@link dev.pulsecache.postgres.PostgresTracker}
 * is the entry point. The application supplies the PostgreSQL JDBC driver and the pool.
 */
@NullMarked
package dev.pulsecache.postgres;

import org.jspecify.annotations.NullMarked;
