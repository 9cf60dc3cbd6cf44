/** Internal. Encodes and compares arbitrary object graphs by content. */
@NullMarked
package dev.pulsecache.spring.keys;

import org.jspecify.annotations.NullMarked;
