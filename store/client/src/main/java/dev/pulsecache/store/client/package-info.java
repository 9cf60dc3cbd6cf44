/**
 * Internal: the store's wire format and its client. Applications use {@code dev.pulsecache.api}.
 */
@NullMarked
package dev.pulsecache.store.client;

import org.jspecify.annotations.NullMarked;
