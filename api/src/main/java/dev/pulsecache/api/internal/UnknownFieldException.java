package dev.pulsecache.api.internal;

/** A write would lose a field that another version of the application declares. */
public final class UnknownFieldException extends IllegalStateException {
  UnknownFieldException(String description, String field) {
    super(
        ("%s has the field '%s', which this version of the application does not declare and would"
                + " lose; finish the deployment, or list a removed field in @JsonIgnoreProperties")
            .formatted(description, field));
  }
}
