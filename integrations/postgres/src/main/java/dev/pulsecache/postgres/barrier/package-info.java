/**
 * Internal. Blocks the changed keys until a transaction has ended. Start at {@code BlockWriter}.
 */
@NullMarked
package dev.pulsecache.postgres.barrier;

import org.jspecify.annotations.NullMarked;
