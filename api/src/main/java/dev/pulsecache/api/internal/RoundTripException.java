package dev.pulsecache.api.internal;

import org.jspecify.annotations.Nullable;

/** A value has a JSON form, but that would not decode to the value. */
public final class RoundTripException extends IllegalArgumentException {
  private final byte[] json;

  RoundTripException(String message, byte[] json, @Nullable Throwable cause) {
    super(message, cause);
    this.json = json;
  }

  public byte[] getJson() {
    return json;
  }
}
