/**
 * The public service API. An {@link dev.pulsecache.api.Application} registers handlers for typed
 * endpoints. Handlers are blocking code on virtual threads, and reach other services and the store
 * only through their context, which records what each result depends on.
 */
@NullMarked
package dev.pulsecache.api;

import org.jspecify.annotations.NullMarked;
