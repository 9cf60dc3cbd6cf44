package dev.pulsecache.postgres.session;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.google.errorprone.annotations.concurrent.GuardedBy;
import dev.pulsecache.postgres.jdbc.UncacheableException;
import dev.pulsecache.protocol.UnsavedReason;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The session that each physical connection showed last. A query assumes it, and checks it in its
 * own statement. Thread-safe.
 */
public final class SessionCache {
  private final Set<String> poolSettings;
  private final Cache<Object, Optional<Session>> sessionsByConnection =
      Caffeine.newBuilder().weakKeys().executor(Runnable::run).build();
  private final Map<String, List<String>> defaultsByLoginRole = new ConcurrentHashMap<>();

  /** A result of such a session would outlast the pool's last connection with that role. */
  private final Set<String> formerLoginRoles = ConcurrentHashMap.newKeySet();

  @GuardedBy("this")
  private @Nullable String polledLoginRole;

  @GuardedBy("this")
  private long defaultsChangeCount;

  @GuardedBy("this")
  private @Nullable String polledSettings;

  public SessionCache(Set<String> poolSettings) {
    this.poolSettings = poolSettings;
  }

  /** Returns whether the connection is new. */
  public boolean addConnection(Object physicalConnection) {
    return sessionsByConnection.asMap().putIfAbsent(physicalConnection, Optional.empty()) == null;
  }

  public @Nullable Session findSession(Object physicalConnection) {
    return sessionsByConnection
        .asMap()
        .getOrDefault(physicalConnection, Optional.empty())
        .orElse(null);
  }

  public void setSession(Object physicalConnection, @Nullable Session session) {
    sessionsByConnection.put(physicalConnection, Optional.ofNullable(session));
  }

  /**
   * Throws unless queries of {@code session} may be cached. A setting that differs from its default
   * may come from anywhere, such as a thread's tenant, and a hit would not reach the pool that sets
   * it.
   */
  public void checkSession(Session session) throws UncacheableException {
    if (session.problem() != null) {
      throw new UncacheableException(
          session.problem().equals(Session.INSTALLATION_HINT)
              ? UnsavedReason.DATABASE_DETACHED
              : UnsavedReason.UNTRACKED_SESSION,
          session.problem());
    }
    if (hasFormerLoginRole(session)) {
      throw new UncacheableException(
          UnsavedReason.UNTRACKED_SESSION,
          "the pool no longer connects as role "
              + session.loginRole()
              + "; replace its older connections");
    }
    for (String name : session.changedSettings()) {
      if (!poolSettings.contains(name)) {
        throw new UncacheableException(
            UnsavedReason.UNTRACKED_SESSION,
            "the pool or an earlier borrower has set "
                + name
                + "; set it in the JDBC URL, or declare it as a pool setting if it is constant or the request determines it");
      }
    }
  }

  /** Returns whether the defaults of an earlier session with that login role were different. */
  public synchronized boolean updateDefaults(Session session) {
    List<String> previous = defaultsByLoginRole.put(session.loginRole(), session.defaults());
    boolean isChanged = previous != null && !areEquivalent(previous, session.defaults());
    defaultsChangeCount += isChanged ? 1 : 0;
    return isChanged;
  }

  /** Gives the first poll the settings of the first accepted session to compare with. */
  public synchronized void initializePolledSettings(Session session) {
    if (polledSettings == null) {
      polledSettings = session.settings();
    }
  }

  /** Returns whether the pool gave the poll other settings than those of the cached results. */
  public synchronized boolean updatePolledSettings(Session session) {
    String previous = polledSettings;
    polledSettings = session.settings();
    boolean isChanged = previous != null && !previous.equals(polledSettings);
    if (isChanged && polledLoginRole != null && !polledLoginRole.equals(session.loginRole())) {
      formerLoginRoles.add(polledLoginRole);
    }
    polledLoginRole = session.loginRole();
    formerLoginRoles.remove(polledLoginRole);
    return isChanged || !poolSettings.containsAll(session.changedSettings());
  }

  public boolean hasFormerLoginRole(Session session) {
    return formerLoginRoles.contains(session.loginRole());
  }

  public synchronized long getDefaultsChangeCount() {
    return defaultsChangeCount;
  }

  public boolean hasCurrentDefaults(Session session) {
    return areEquivalent(
        defaultsByLoginRole.getOrDefault(session.loginRole(), List.of()), session.defaults());
  }

  private boolean areEquivalent(List<String> first, List<String> second) {
    return first.equals(second) || omitPoolSettings(first).equals(omitPoolSettings(second));
  }

  private List<String> omitPoolSettings(List<String> defaults) {
    return defaults.stream()
        .filter(entry -> !poolSettings.contains(entry.substring(0, entry.indexOf('='))))
        .toList();
  }
}
