/** Internal: the server and the page of {@code pulse dashboard}. */
@NullMarked
package dev.pulsecache.dashboard;

import org.jspecify.annotations.NullMarked;
