/** Internal. Connections, proxies, parameters and the adapter for the JDBC driver. */
@NullMarked
package dev.pulsecache.postgres.jdbc;

import org.jspecify.annotations.NullMarked;
