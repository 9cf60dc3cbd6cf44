/**
 * Internal. Blocking access to the rows of remote shards, which resharding and restores share.
 * Start at {@code RowScan} and {@code BulkWriter}.
 */
@NullMarked
package dev.pulsecache.store.bulk;

import org.jspecify.annotations.NullMarked;
