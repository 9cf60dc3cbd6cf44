package dev.pulsecache.api.internal;

/** A write would lose a field that another version of the application declares. */
public final class UnknownFieldException extends IllegalStateException {
  private static final String REMOVAL_SUFFIX = ", and its codec has not been shown to read it";

  UnknownFieldException(String message) {
    super(message);
  }

  UnknownFieldException(String description, String field) {
    this(
        ("%s has the field '%s', which this version of the application does not declare and would"
                + " lose; finish the deployment, or list a removed field in @JsonIgnoreProperties")
            .formatted(description, field));
  }

  static UnknownFieldException createForRemoval(String path) {
    return new UnknownFieldException(
        "the write removes the row's field '" + path + "'" + REMOVAL_SUFFIX);
  }

  /** Returns whether the store's failure {@code message} calls for {@link CustomFields}. */
  public static boolean isRemovalMessage(String message) {
    return message.endsWith(REMOVAL_SUFFIX);
  }
}
