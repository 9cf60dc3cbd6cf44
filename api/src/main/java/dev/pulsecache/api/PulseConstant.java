package dev.pulsecache.api;

import java.lang.annotation.Documented;
import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;

/**
 * Declares that a field cannot change a cached result, although it is not final or its value is
 * mutable. Examples are a lookup table that is filled at start-up, and a memoized hash code. On a
 * class, it covers all fields that the class declares.
 *
 * <p>Cached code may then read the field. Nothing verifies the declaration: if the field does
 * change a result, the earlier result is still served.
 */
@Documented
@Retention(RetentionPolicy.RUNTIME)
@Target({ElementType.FIELD, ElementType.TYPE})
public @interface PulseConstant {}
