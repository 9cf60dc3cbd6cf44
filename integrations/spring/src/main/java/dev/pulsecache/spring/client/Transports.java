package dev.pulsecache.spring.client;

import java.net.http.HttpClient;
import org.jspecify.annotations.Nullable;
import org.springframework.beans.DirectFieldAccessor;

/** Inspects Spring's client builders, request factories and connectors, which have no getters. */
public final class Transports {
  private Transports() {}

  /** Returns null if {@code owner} has no field {@code name}. */
  public static @Nullable Object readField(Object owner, String name) {
    var fields = new DirectFieldAccessor(owner);
    return fields.isReadableProperty(name) ? fields.getPropertyValue(name) : null;
  }

  /** Returns whether {@code transport} uses a client of the JDK that adds no credentials. */
  static boolean hasStatelessJdkClient(Object transport) {
    return readField(transport, "httpClient") instanceof HttpClient client
        && client.getClass().getModule().equals(HttpClient.class.getModule())
        && client.authenticator().isEmpty()
        && client.cookieHandler().isEmpty();
  }
}
