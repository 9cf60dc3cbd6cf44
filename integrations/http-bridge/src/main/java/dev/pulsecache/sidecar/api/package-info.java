/** The API with which a Java handler calls a service that runs behind a sidecar. */
@NullMarked
package dev.pulsecache.sidecar.api;

import org.jspecify.annotations.NullMarked;
