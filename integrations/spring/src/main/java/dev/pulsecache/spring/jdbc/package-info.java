/**
 * Internal. Proxies the data source beans, so that queries and commits reach the PostgreSQL
 * tracker.
 */
@NullMarked
package dev.pulsecache.spring.jdbc;

import org.jspecify.annotations.NullMarked;
