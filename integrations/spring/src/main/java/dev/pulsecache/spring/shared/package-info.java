/**
 * Internal. Checks and versions the state that requests share: the fields of beans, static fields
 * and settings. Start at {@code RunChecker}.
 */
@NullMarked
package dev.pulsecache.spring.shared;

import org.jspecify.annotations.NullMarked;
