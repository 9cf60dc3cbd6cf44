/** An online grocery on the public service API. Start at {@link GroceryApplication}. */
package dev.pulsecache.grocery;
