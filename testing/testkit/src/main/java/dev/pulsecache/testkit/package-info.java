/** Unit tests of handlers. Start with {@link dev.pulsecache.testkit.TestKit}. */
@NullMarked
package dev.pulsecache.testkit;

import org.jspecify.annotations.NullMarked;
