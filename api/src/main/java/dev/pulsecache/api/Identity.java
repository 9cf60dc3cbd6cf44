package dev.pulsecache.api;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * An authenticated caller. All of it is part of the cache key of an endpoint that {@linkplain
 * ReadEndpoint#withIdentity requires it}, so it should hold nothing that changes with each login.
 *
 * @param subject the id of the user or client
 * @param attributes further claims, such as a tenant
 */
public record Identity(String subject, Set<String> roles, Map<String, String> attributes) {
  public Identity {
    roles = Set.copyOf(roles);
    attributes = Map.copyOf(attributes);
  }

  public static Identity of(String subject, String... roles) {
    return new Identity(subject, Set.copyOf(List.of(roles)), Map.of());
  }

  public Identity withAttribute(String name, String value) {
    Map<String, String> copy = new HashMap<>(attributes);
    copy.put(name, value);
    return new Identity(subject, roles, copy);
  }

  /** Throws {@link ForbiddenException} unless the caller has {@code role}. */
  public void requireRole(String role) {
    if (!roles.contains(role)) {
      throw new ForbiddenException("the role '" + role + "' is required");
    }
  }
}
