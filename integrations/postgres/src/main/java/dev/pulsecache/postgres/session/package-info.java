/** Internal. The state of a database session, and the tracker's own queries in it. */
@NullMarked
package dev.pulsecache.postgres.session;

import org.jspecify.annotations.NullMarked;
