package dev.pulsecache.api.internal;

/** A write could lose data of another version of the application, or a read misinterpret it. */
public final class TypeConflictException extends IllegalStateException {
  /** Clients of every release recognize this text. */
  private static final String REMOVAL_SUFFIX = ", and its codec has not been shown to read it";

  TypeConflictException(String message) {
    super(message);
  }

  TypeConflictException(String description, String field) {
    this(
        ("%s has the field '%s', which this version of the application does not declare and would"
                + " lose; finish the deployment, or list a removed field in @JsonIgnoreProperties")
            .formatted(description, field));
  }

  static TypeConflictException createForRemoval(String path) {
    return new TypeConflictException(
        "the write removes the row's field '" + path + "'" + REMOVAL_SUFFIX);
  }

  /** Returns whether the store's failure {@code message} calls for {@link CustomFields}. */
  public static boolean isRemovalMessage(String message) {
    return message.endsWith(REMOVAL_SUFFIX);
  }
}
