package dev.pulsecache.spring.tracking;

import dev.pulsecache.spring.keys.KeyEncoder;
import dev.pulsecache.spring.keys.ObjectGraph;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.TreeMap;
import java.util.regex.Pattern;
import org.hibernate.collection.spi.PersistentCollection;
import org.hibernate.engine.spi.SharedSessionContractImplementor;
import org.jspecify.annotations.Nullable;
import org.springframework.orm.jpa.EntityManagerHolder;
import org.springframework.transaction.support.TransactionSynchronizationManager;
import org.springframework.util.ClassUtils;

/**
 * The transaction and the JPA sessions that are bound to the thread when a method starts, as with
 * open-in-view. The libraries are optional, so only the nested classes refer to them.
 *
 * @param settings what a session adds to its queries, which belongs in the key
 * @param cause why the method must bypass the cache, or null
 */
public record PersistenceState(List<@Nullable Object> settings, @Nullable MissCause cause) {
  private static final PersistenceState EMPTY = new PersistenceState(List.of(), null);
  private static final boolean HAS_TRANSACTIONS =
      isPresent("org.springframework.transaction.support.TransactionSynchronizationManager");
  private static final boolean HAS_JPA =
      isPresent("org.springframework.orm.jpa.EntityManagerHolder");
  private static final boolean HAS_HIBERNATE = isPresent("org.hibernate.Session");

  public static PersistenceState readState(ThreadState thread) {
    if (thread.hasOpenConnection() || (HAS_TRANSACTIONS && Transactions.isActive())) {
      return new PersistenceState(List.of(), MissCause.OPEN_CONNECTION);
    }
    return HAS_JPA ? Sessions.readState() : EMPTY;
  }

  /** Returns the encoded settings of the thread's sessions, whatever else they hold. */
  static @Nullable String encodeSettings() {
    return KeyEncoder.encodeValue((HAS_JPA ? Sessions.readState() : EMPTY).settings);
  }

  /** Returns whether a session would flush a modification of {@code value}, unlike of its copy. */
  public static boolean containsManagedObject(@Nullable Object value) {
    return value != null
        && HAS_JPA
        && HAS_HIBERNATE
        && HibernateSessions.containsManagedObject(value);
  }

  private static boolean isPresent(String className) {
    return ClassUtils.isPresent(className, PersistenceState.class.getClassLoader());
  }

  private static final class Transactions {
    /** Any bound resource but a JPA session may hold a connection, a cache or a tenant. */
    static boolean isActive() {
      return TransactionSynchronizationManager.isSynchronizationActive()
          || TransactionSynchronizationManager.isActualTransactionActive()
          || TransactionSynchronizationManager.getResourceMap().values().stream()
              .anyMatch(resource -> !(HAS_JPA && Sessions.isSession(resource)));
    }
  }

  private static final class Sessions {
    static boolean isSession(Object resource) {
      return resource instanceof EntityManagerHolder;
    }

    static PersistenceState readState() {
      List<@Nullable Object> settings = new ArrayList<>();
      MissCause cause = null;
      for (Object resource : TransactionSynchronizationManager.getResourceMap().values()) {
        if (resource instanceof EntityManagerHolder holder
            && !(HAS_HIBERNATE && HibernateSessions.addSettings(holder, settings))) {
          cause = MissCause.JPA_SESSION;
        }
      }
      return new PersistenceState(settings, cause);
    }
  }

  private static final class HibernateSessions {
    private static final Pattern PROVIDER_PROPERTY =
        Pattern.compile("(jakarta|javax|(org\\.)?hibernate)\\.");

    static boolean containsManagedObject(Object value) {
      List<Object> entities = new ArrayList<>();
      for (Object resource : TransactionSynchronizationManager.getResourceMap().values()) {
        if (resource instanceof EntityManagerHolder holder
            && holder.getEntityManager().getDelegate()
                instanceof SharedSessionContractImplementor session) {
          for (var entry : session.getPersistenceContext().reentrantSafeEntityEntries()) {
            entities.add(entry.getKey());
          }
        }
      }
      return !entities.isEmpty()
          && !Collections.disjoint(
              ObjectGraph.findMutableObjects(entities, HibernateSessions::isLoadedState),
              ObjectGraph.findMutableObjects(value, HibernateSessions::isLoadedState));
    }

    /** Excludes lazy associations, and the references of proxies to their session. */
    private static boolean isLoadedState(Object value) {
      return value instanceof PersistentCollection<?> collection
          ? collection.wasInitialized()
          : !value.getClass().getName().startsWith("org.hibernate.");
    }

    /** Returns false if the session could answer a read without a query. */
    static boolean addSettings(EntityManagerHolder holder, List<@Nullable Object> settings) {
      if (!(holder.getEntityManager().getDelegate()
          instanceof SharedSessionContractImplementor session)) {
        return false;
      }
      settings.add(session.getTenantIdentifierValue());
      settings.add(List.copyOf(session.getLoadQueryInfluencers().getEnabledFetchProfileNames()));
      holder
          .getEntityManager()
          .getProperties()
          .forEach(
              (name, value) -> {
                if (!PROVIDER_PROPERTY.matcher(name).lookingAt()) {
                  settings.add(Arrays.asList(name, value));
                }
              });
      new TreeMap<>(session.getLoadQueryInfluencers().getEnabledFilters())
          .forEach(
              (name, filter) -> {
                settings.add(name);
                for (String parameter : filter.getFilterDefinition().getParameterNames()) {
                  settings.add(filter.getParameterValue(parameter));
                }
              });
      var context = session.getPersistenceContext();
      return context.getNumberOfManagedEntities() == 0
          && (context.getEntityHoldersByKey() == null || context.getEntityHoldersByKey().isEmpty());
    }
  }
}
