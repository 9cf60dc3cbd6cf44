package dev.pulsecache.api;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One page of a {@link Scan}.
 *
 * @param rows at most the scan's limit; fewer if the range ends or the rows exceed 1 MiB
 * @param nextCursor continues the scan after these rows, or null if the range has ended. It is safe
 *     in a URL, does not expire, and reveals the last row's key. The next page may be empty.
 */
public record Page<V>(List<Row<V>> rows, @Nullable String nextCursor) {}
