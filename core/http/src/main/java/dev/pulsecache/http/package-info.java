/** Internal: the HTTP gateway, and the admin server and its client. */
@NullMarked
package dev.pulsecache.http;

import org.jspecify.annotations.NullMarked;
