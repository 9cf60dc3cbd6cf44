package dev.pulsecache.api;

import java.lang.annotation.Documented;
import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;

/**
 * Declares that no result depends on a field's value surviving a call or a write, as for a cached
 * hash code or a value that the constructor computes from other fields.
 *
 * <p>{@link Codec#json} refuses a request, argument or row type with a field that is not encoded,
 * unless the field has this annotation. The annotation does not itself omit the field from the
 * JSON: {@code transient} and {@code @JsonIgnore} do.
 */
@Documented
@Retention(RetentionPolicy.RUNTIME)
@Target(ElementType.FIELD)
public @interface Derived {}
