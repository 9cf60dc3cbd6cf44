/** The implementation of the default codec. Internal: applications must not use this package. */
@NullMarked
package dev.pulsecache.api.internal;

import org.jspecify.annotations.NullMarked;
