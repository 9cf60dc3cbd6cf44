/** Internal. What the text of a statement shows without the catalog. */
@NullMarked
package dev.pulsecache.postgres.sql;

import org.jspecify.annotations.NullMarked;
