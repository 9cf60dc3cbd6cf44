/** Internal. Derives the keys on which a query depends. Start at {@code QueryAnalyzer}. */
@NullMarked
package dev.pulsecache.postgres.analysis;

import org.jspecify.annotations.NullMarked;
