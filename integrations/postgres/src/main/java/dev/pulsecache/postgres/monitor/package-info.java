/**
 * Internal. Drops results when the database changes without a barrier. Start at {@code
 * DatabaseMonitor}.
 */
@NullMarked
package dev.pulsecache.postgres.monitor;

import org.jspecify.annotations.NullMarked;
