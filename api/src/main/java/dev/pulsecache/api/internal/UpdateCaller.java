package dev.pulsecache.api.internal;

import org.jspecify.annotations.Nullable;

/**
 * What an update of a table with {@linkplain RowType#hasOpenContent open content} tells the store
 * about its caller. See journal/row-builds.md.
 *
 * @param functionHash the {@linkplain FunctionHashes hash} of the caller's own copy of the function
 * @param build null if the store has not registered the caller's build
 */
public record UpdateCaller(long functionHash, @Nullable RowBuild build) {}
