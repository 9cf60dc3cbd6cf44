/**
 * Caches results that are derived from PostgreSQL. {@link dev.pulsecache.postgres.PostgresTracker}
 * is the entry point. It needs only JDBC; the application supplies the driver and the pool.
 */
@NullMarked
package dev.pulsecache.postgres;

import org.jspecify.annotations.NullMarked;
