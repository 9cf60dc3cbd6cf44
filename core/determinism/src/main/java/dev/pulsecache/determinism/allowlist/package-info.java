/**
 * The closed set of members and shared values that cached code may use.
 *
 * <p>The set is closed over objects too. A call such as {@code Map.get} or {@code Supplier.get} is
 * safe only because its receiver was created by a permitted call, or was accepted by {@link
 * dev.pulsecache.determinism.allowlist.SharedValues}. So an entry must neither read an untracked
 * input nor return an object that does.
 */
package dev.pulsecache.determinism.allowlist;
