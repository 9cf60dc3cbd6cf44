package dev.pulsecache.api.internal;

/** Ends the work of a {@link CompiledJson} on a value or a document that it leaves to Jackson. */
final class UnsupportedJsonException extends RuntimeException {
  private static final long serialVersionUID = 1;

  UnsupportedJsonException() {
    super(null, null, /* enableSuppression= */ false, /* writableStackTrace= */ false);
  }
}
