package dev.pulsecache.api.internal;

/** A write is refused, because it could lose data of another version of the application. */
public final class TypeConflictException extends IllegalStateException {
  TypeConflictException(String message) {
    super(message);
  }

  TypeConflictException(String description, String field) {
    this(
        ("%s has the field '%s', which this version of the application does not declare and would"
                + " lose; finish the deployment, or list a removed field in @JsonIgnoreProperties")
            .formatted(description, field));
  }
}
