package dev.pulsecache.store;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;
import dev.pulsecache.api.Batch;
import dev.pulsecache.api.Codec;
import dev.pulsecache.api.Key;
import dev.pulsecache.api.ServiceException;
import dev.pulsecache.api.StoreWriter;
import dev.pulsecache.api.Table;
import dev.pulsecache.api.Update;
import dev.pulsecache.api.UpdateFunction;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Currency;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Two versions of a row type in one cluster, whose store runs the old version. */
final class RowEvolutionTest {
  record OldUser(int visits) {}

  record NewUser(int visits, String email) {
    NewUser {
      email = email == null ? "none" : email;
    }
  }

  record Cart(List<String> items) {
    Cart {
      items = new ArrayList<>(items);
    }
  }

  record Prices(Map<Currency, Integer> cents) {}

  /** A custom codec, whose fields the store cannot list. */
  record WrappedCodec<T>(Codec<T> delegate) implements Codec<T> {
    @Override
    public byte[] encode(T value) {
      return delegate.encode(value);
    }

    @Override
    public T decode(byte[] bytes) {
      return delegate.decode(bytes);
    }
  }

  record UserMap(@JsonValue Map<String, Object> fields) {
    @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
    UserMap {}
  }

  private static final Table<OldUser> OLD_USERS = Table.of("users", OldUser.class);
  private static final Table<NewUser> NEW_USERS = Table.of("users", NewUser.class);
  private static final UpdateFunction<OldUser, OldUser, Integer> ADD_VISITS =
      UpdateFunction.of(
          "add_visits",
          OLD_USERS,
          OldUser.class,
          Integer.class,
          (user, delta) ->
              new Update<>(new OldUser(user.orElseThrow().visits() + delta.visits()), 0));

  private static final UpdateFunction<OldUser, Boolean, OldUser> TAKE =
      UpdateFunction.of(
          "take",
          OLD_USERS,
          Boolean.class,
          OldUser.class,
          (user, _) -> new Update<>(null, user.orElseThrow()));

  private static final UpdateFunction<OldUser, Boolean, OldUser> TOUCH =
      UpdateFunction.of(
          "touch",
          OLD_USERS,
          Boolean.class,
          OldUser.class,
          (user, _) -> new Update<>(user.orElseThrow(), user.orElseThrow()));

  private static final Table<OldUser> OLD_GROUPS =
      Table.of("user_groups", OldUser.class).withPartitionParts(1);
  private static final Table<NewUser> NEW_GROUPS =
      Table.of("user_groups", NewUser.class).withPartitionParts(1);
  private static final UpdateFunction<OldUser, Boolean, OldUser> TOUCH_GROUP =
      UpdateFunction.of(
          "touch_group",
          OLD_GROUPS,
          Boolean.class,
          OldUser.class,
          (user, keepsRow) ->
              new Update<>(keepsRow ? user.orElseThrow() : null, user.orElseThrow()));

  private static final UpdateFunction<NewUser, Boolean, NewUser> TOUCH_NEW =
      UpdateFunction.of(
          "touch_new",
          NEW_USERS,
          Boolean.class,
          NewUser.class,
          (user, _) -> new Update<>(user.orElseThrow(), user.orElseThrow()));

  record Change(OldUser user) {}

  private static final UpdateFunction<OldUser, Boolean, Change> WRAP =
      UpdateFunction.of(
          "wrap",
          OLD_USERS,
          Boolean.class,
          Change.class,
          (user, keepsRow) ->
              new Update<>(keepsRow ? user.orElseThrow() : null, new Change(user.orElseThrow())));

  private static StoreCluster cluster;

  @BeforeAll
  static void startCluster(@TempDir Path directory) {
    cluster =
        new StoreCluster(
            directory,
            1,
            Map.of("app", 1),
            TestApplication.LONG_LEASE,
            registry -> {
              registry.addUpdateFunction(ADD_VISITS);
              registry.addUpdateFunction(TAKE);
              registry.addUpdateFunction(TOUCH);
              registry.addUpdateFunction(TOUCH_GROUP);
              registry.addUpdateFunction(TOUCH_NEW);
              registry.addUpdateFunction(WRAP);
            });
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  @Test
  void oldVersionPreservesNewField() {
    Key<OldUser> oldKey = OLD_USERS.getKey("preserved");
    Key<NewUser> newKey = NEW_USERS.getKey("preserved");
    runWithStore(
        store -> {
          store.put(newKey, new NewUser(1, "a@example.com"));
          store.update(oldKey, ADD_VISITS, new OldUser(1));
          assertThat(store.compareAndSet(oldKey, new OldUser(2), new OldUser(3))).isTrue();
          assertThat(store.get(newKey)).hasValue(new NewUser(3, "a@example.com"));
          store.commit(new Batch().put(oldKey, new OldUser(4)).put(oldKey, new OldUser(5)));
          assertThat(store.get(newKey)).hasValue(new NewUser(5, "a@example.com"));
          store.commit(new Batch().delete(oldKey).put(oldKey, new OldUser(6)));
          assertThat(store.get(newKey)).hasValue(new NewUser(6, "none"));
        });
  }

  @Test
  void oldCustomCodecCannotEraseNewField() {
    Key<OldUser> oldKey =
        Table.of("users", new WrappedCodec<>(OLD_USERS.getCodec())).getKey("custom");
    Key<NewUser> newKey = NEW_USERS.getKey("custom");
    runWithStore(
        store -> {
          store.put(newKey, new NewUser(1, "a@example.com"));
          assertThatThrownBy(() -> store.put(oldKey, new OldUser(2)))
              .isInstanceOfSatisfying(
                  ServiceException.class,
                  e -> assertThat(e.getKind()).isEqualTo(ServiceException.Kind.UNAVAILABLE))
              .hasMessageContainingAll("users", "withVersion(2)");
          assertThatThrownBy(() -> store.compareAndSet(oldKey, new OldUser(1), new OldUser(2)))
              .hasMessageContaining("withVersion(2)");
          assertThat(store.get(newKey)).hasValue(new NewUser(1, "a@example.com"));
          store.commit(new Batch().delete(oldKey).put(oldKey, new OldUser(6)));
          assertThat(store.get(newKey)).hasValue(new NewUser(6, "none"));
        });
  }

  @Test
  void rolledBackCustomCodecCannotEraseNewField() {
    Key<OldUser> oldKey =
        Table.of("users", new WrappedCodec<>(OLD_USERS.getCodec())).withVersion(3).getKey("back");
    Key<NewUser> newKey = NEW_USERS.withVersion(2).getKey("back");
    runWithStore(
        store -> {
          store.put(newKey, new NewUser(1, "a"));
          assertRefused(() -> store.put(oldKey, new OldUser(2)), "/email");
          var _ = store.get(oldKey);
          assertRefused(() -> store.delete(oldKey), "/email");
          assertThat(store.get(newKey)).hasValue(new NewUser(1, "a"));
        });
  }

  @Test
  void higherVersionOfCustomCodecRemovesMapEntries() {
    Table<Prices> table = Table.of("prices", new WrappedCodec<>(Codec.json(Prices.class)));
    var empty = new Prices(Map.of());
    runWithStore(
        store -> {
          store.put(table.getKey("raised"), new Prices(Map.of(Currency.getInstance("USD"), 1)));
          store.put(table.withVersion(2).getKey("raised"), empty);
          assertThat(store.get(table.getKey("raised"))).hasValue(empty);
        });
  }

  record ArchivedUser(OldUser user) {}

  @Test
  void refusesMoveThatDropsNewField() {
    Table<OldUser> users = Table.of("members", OldUser.class).withPartitionParts(0);
    Key<OldUser> source = users.getKey(1);
    Key<NewUser> newKey = Table.of("members", NewUser.class).withPartitionParts(0).getKey(1);
    runWithStore(store -> store.put(newKey, new NewUser(1, "a")));
    List<BiConsumer<StoreWriter, OldUser>> moves =
        List.of(
            (store, user) ->
                store.commit(
                    new Batch()
                        .put(users.getKey(2), new OldUser(user.visits() + 1))
                        .delete(source)),
            (store, user) ->
                store.commit(
                    new Batch()
                        .delete(source)
                        .put(users.getKey(2), new OldUser(user.visits() + 1))),
            (store, user) -> store.commit(new Batch().delete(source).put(source, user)),
            (store, user) -> {
              store.put(Table.of("archive", ArchivedUser.class).getKey(1), new ArchivedUser(user));
              store.delete(source);
            });

    for (BiConsumer<StoreWriter, OldUser> move : moves) {
      runWithStore(
          store ->
              assertRefused(() -> move.accept(store, store.get(source).orElseThrow()), "email"));
      runWithStore(
          store -> {
            OldUser user = store.scan(users.getKey()).getFirst().value();
            assertRefused(() -> move.accept(store, user), "email");
            assertThat(store.get(newKey)).hasValue(new NewUser(1, "a"));
          });
    }
  }

  @Test
  void putOfTheDecodedObjectKeepsNewField() {
    runWithStore(
        store -> {
          store.put(NEW_USERS.getKey("token-1"), new NewUser(1, "a"));
          OldUser user = store.get(OLD_USERS.getKey("token-1")).orElseThrow();
          store.put(OLD_USERS.getKey("token-2"), user);
          store.delete(OLD_USERS.getKey("token-1"));
        });
    runWithStore(
        store ->
            store.put(
                OLD_USERS.getKey("token-3"),
                store.update(OLD_USERS.getKey("token-2"), TAKE, true)));

    runWithStore(
        store -> assertThat(store.get(NEW_USERS.getKey("token-3"))).hasValue(new NewUser(1, "a")));
  }

  record OldTeam(List<OldUser> users) {}

  record NewTeam(List<NewUser> users) {}

  @Test
  void copyOfRowWithNewFieldInArrayStaysWritable() {
    Table<OldTeam> teams = Table.of("teams", OldTeam.class).withPartitionParts(0);
    Table<NewTeam> newTeams = Table.of("teams", NewTeam.class).withPartitionParts(0);
    var team = new NewTeam(List.of(new NewUser(1, "a")));
    runWithStore(store -> store.put(newTeams.getKey(1), team));
    runWithStore(
        store -> {
          store.put(teams.getKey(2), store.get(teams.getKey(1)).orElseThrow());
          store.put(teams.getKey(2), new OldTeam(List.of(new OldUser(9))));
        });

    runWithStore(
        store -> {
          OldTeam moved = store.get(teams.getKey(1)).orElseThrow();
          store.commit(new Batch().put(teams.getKey(3), moved).delete(teams.getKey(1)));
          assertThat(store.get(newTeams.getKey(3))).hasValue(team);
        });
  }

  @Test
  void updateBeforeMoveKeepsItsProtection() {
    runWithStore(
        store -> {
          store.put(NEW_USERS.getKey("visited"), new NewUser(1, "a"));
          OldUser user = store.get(OLD_USERS.getKey("visited")).orElseThrow();
          store.update(OLD_USERS.getKey("visited"), TOUCH, true);
          store.put(OLD_USERS.getKey("visited-next"), user);
          store.delete(OLD_USERS.getKey("visited"));
          assertThat(store.get(NEW_USERS.getKey("visited-next"))).hasValue(new NewUser(1, "a"));
        });
  }

  @Test
  void rowThatAFunctionReturnsAndKeepsHasTheNewField() {
    Key<OldUser> source = OLD_GROUPS.getKey("returned", 1);
    runWithStore(store -> store.put(NEW_GROUPS.getKey("returned", 1), new NewUser(1, "a")));
    runWithStore(
        store -> {
          OldUser user = store.update(source, TOUCH_GROUP, true);
          store.commit(new Batch().put(OLD_GROUPS.getKey("returned", 2), user).delete(source));
          assertThat(store.get(NEW_GROUPS.getKey("returned", 2))).hasValue(new NewUser(1, "a"));
        });
  }

  @Test
  void putAfterAnUpdateRestoresNoOutdatedField() {
    runWithStore(
        store -> {
          store.put(NEW_USERS.getKey("outdated"), new NewUser(1, "a"));
          OldUser user = store.update(OLD_USERS.getKey("outdated"), TOUCH, true);
          runWithStore(other -> other.put(NEW_USERS.getKey("outdated"), new NewUser(1, "b")));
          store.put(OLD_USERS.getKey("outdated"), user);
          assertThat(store.get(NEW_USERS.getKey("outdated"))).hasValue(new NewUser(1, "b"));
        });
  }

  /** The replicas have the new version, so the result has the new field without a merge. */
  @Test
  void putAfterAnUpdateOfNewReplicasRestoresNoOutdatedField() {
    var function =
        UpdateFunction.of(TOUCH_NEW.name(), OLD_USERS, Boolean.class, OldUser.class, TOUCH.body());
    runWithStore(
        store -> {
          store.put(NEW_USERS.getKey("native"), new NewUser(1, "a"));
          OldUser user = store.update(OLD_USERS.getKey("native"), function, true);
          runWithStore(other -> other.put(NEW_USERS.getKey("native"), new NewUser(1, "b")));
          store.put(OLD_USERS.getKey("native"), user);
          assertThat(store.get(NEW_USERS.getKey("native"))).hasValue(new NewUser(1, "b"));
        });
  }

  @Test
  void conditionalMoveFailsOnlyIfTheNewFieldHasChanged() {
    Key<OldUser> source = OLD_GROUPS.getKey("conditional", 1);
    Key<OldUser> target = OLD_GROUPS.getKey("conditional", 2);
    runWithStore(
        store -> {
          store.put(NEW_GROUPS.getKey("conditional", 1), new NewUser(1, "a"));
          OldUser user = store.get(source).orElseThrow();
          store.put(NEW_GROUPS.getKey("conditional", 1), new NewUser(1, "b"));
          assertThat(
                  store.commit(new Batch().expect(source, user).put(target, user).delete(source)))
              .isFalse();

          user = store.get(source).orElseThrow();
          assertThat(
                  store.commit(new Batch().expect(source, user).put(target, user).delete(source)))
              .isTrue();
          assertThat(store.get(NEW_GROUPS.getKey("conditional", 2))).hasValue(new NewUser(1, "b"));
        });
  }

  @Test
  @ExpectedToFail(
      value = "A row inside a result of another type has only the replicas' fields",
      withExceptions = AssertionError.class)
  void rowInsideAResultKeepsNewFieldInAMove() {
    runWithStore(
        store -> {
          store.put(NEW_USERS.getKey("wrapped"), new NewUser(1, "a"));
          OldUser user = store.update(OLD_USERS.getKey("wrapped"), WRAP, true).user();
          store.put(OLD_USERS.getKey("wrapped-next"), user);
          store.delete(OLD_USERS.getKey("wrapped"));
        });

    assertThat(getUser("wrapped-next")).isEqualTo(new NewUser(1, "a"));
  }

  @Test
  @ExpectedToFail(
      value = "Only a result of the row's type tells the client that the row is deleted",
      withExceptions = AssertionError.class)
  void putAfterADeleteByAFunctionKeepsNewField() {
    runWithStore(
        store -> {
          store.put(NEW_USERS.getKey("reopened"), new NewUser(1, "a"));
          OldUser user = store.get(OLD_USERS.getKey("reopened")).orElseThrow();
          store.update(OLD_USERS.getKey("reopened"), WRAP, false);
          store.put(OLD_USERS.getKey("reopened"), user);
        });

    assertThat(getUser("reopened")).isEqualTo(new NewUser(1, "a"));
  }

  @Test
  void functionDeletesNoRowWhoseCopyLacksAField() {
    Key<OldUser> source = OLD_GROUPS.getKey("deleted", 1);
    runWithStore(store -> store.put(NEW_GROUPS.getKey("deleted", 1), new NewUser(1, "a")));
    runWithStore(
        store -> {
          var copy = new OldUser(store.get(source).orElseThrow().visits() + 1);
          Key<OldUser> target = OLD_GROUPS.getKey("deleted", 2);
          assertRefused(
              () -> store.commit(new Batch().put(target, copy).update(source, TOUCH_GROUP, false)),
              "may have copied it");
          store.commit(new Batch().put(target, copy).update(source, TOUCH_GROUP, true));
          assertThat(store.get(NEW_GROUPS.getKey("deleted", 1))).hasValue(new NewUser(1, "a"));
        });
  }

  @Test
  void putAfterDeleteKeepsNewField() {
    runWithStore(
        store -> {
          store.put(NEW_USERS.getKey("first"), new NewUser(1, "a"));
          store.put(NEW_USERS.getKey("second"), new NewUser(2, "b"));
          OldUser first = store.get(OLD_USERS.getKey("first")).orElseThrow();
          OldUser second = store.get(OLD_USERS.getKey("second")).orElseThrow();
          store.delete(OLD_USERS.getKey("first"));
          store.delete(OLD_USERS.getKey("second"));
          store.put(OLD_USERS.getKey("unrelated"), new OldUser(7));
          store.put(OLD_USERS.getKey("moved"), first);
          store.put(OLD_USERS.getKey("second"), new OldUser(second.visits() + 1));

          assertThat(store.get(NEW_USERS.getKey("unrelated"))).hasValue(new NewUser(7, "none"));
          assertThat(store.get(NEW_USERS.getKey("moved"))).hasValue(new NewUser(1, "a"));
          assertThat(store.get(NEW_USERS.getKey("second"))).hasValue(new NewUser(3, "b"));
        });
  }

  @Test
  @ExpectedToFail(
      value = "A changed value under another key looks like an unrelated row",
      withExceptions = AssertionError.class)
  void putOfChangedValueUnderAnotherKeyAfterDeleteKeepsNewField() {
    runWithStore(
        store -> {
          store.put(NEW_USERS.getKey("source"), new NewUser(1, "a"));
          OldUser user = store.get(OLD_USERS.getKey("source")).orElseThrow();
          store.delete(OLD_USERS.getKey("source"));
          store.put(OLD_USERS.getKey("target"), new OldUser(user.visits() + 1));
        });

    NewUser moved =
        cluster.evaluate(
            "app-0", context -> context.getStore().get(NEW_USERS.getKey("target")).orElseThrow());

    assertThat(moved.email()).isEqualTo("a");
  }

  @Test
  void putOfEqualValueAfterDeleteKeepsNewFieldOfAnotherRow() {
    runWithStore(
        store -> {
          store.put(NEW_USERS.getKey("active"), new NewUser(1, "a"));
          store.put(NEW_USERS.getKey("next"), new NewUser(0, "b"));
          assertThat(store.get(OLD_USERS.getKey("active"))).isPresent();
          store.delete(OLD_USERS.getKey("active"));
          store.put(OLD_USERS.getKey("next"), new OldUser(1));

          assertThat(store.get(NEW_USERS.getKey("next"))).hasValue(new NewUser(1, "b"));
        });
  }

  @Test
  void putAfterDeleteAndGetKeepsNewFieldOfRecreatedRow() {
    assertThat(
            writeRecreatedRow(
                "recreated",
                (store, key) ->
                    store.put(key, new OldUser(store.get(key).orElseThrow().visits() + 1))))
        .isEqualTo(new NewUser(3, "b"));
  }

  @Test
  void compareAndSetAfterDeleteKeepsNewFieldOfRecreatedRow() {
    assertThat(
            writeRecreatedRow(
                "swapped",
                (store, key) -> store.compareAndSet(key, new OldUser(2), new OldUser(3))))
        .isEqualTo(new NewUser(3, "b"));
  }

  @Test
  @ExpectedToFail(
      value = "The handler cannot see that the row which it has deleted exists again",
      withExceptions = AssertionError.class)
  void putAfterDeleteKeepsNewFieldOfRecreatedRow() {
    assertThat(writeRecreatedRow("overwritten", (store, key) -> store.put(key, new OldUser(3))))
        .isEqualTo(new NewUser(3, "b"));
  }

  /** Returns the row after a run has deleted it, another has created it, and the first writes. */
  private NewUser writeRecreatedRow(String name, BiConsumer<StoreWriter, Key<OldUser>> write) {
    Key<OldUser> key = OLD_USERS.getKey(name);
    Key<NewUser> newKey = NEW_USERS.getKey(name);
    runWithStore(
        store -> {
          store.put(newKey, new NewUser(1, "a"));
          assertThat(store.get(key)).isPresent();
          store.delete(key);
          runWithStore(other -> other.put(newKey, new NewUser(2, "b")));
          write.accept(store, key);
        });
    return cluster.evaluate("app-0", context -> context.getStore().get(newKey).orElseThrow());
  }

  @Test
  void copyGetsNewFieldOfItsOwnRowAndNotOfItsSuccessor() {
    Key<OldUser> key = OLD_USERS.getKey("queue");
    runWithStore(
        store -> {
          store.put(NEW_USERS.getKey("queue"), new NewUser(1, "a"));
          OldUser taken = store.get(key).orElseThrow();
          store.delete(key);
          runWithStore(other -> other.put(NEW_USERS.getKey("queue"), new NewUser(2, "b")));
          assertThat(store.get(key)).isPresent();
          store.put(OLD_USERS.getKey("archive"), taken);

          assertThat(store.get(NEW_USERS.getKey("archive"))).hasValue(new NewUser(1, "a"));
        });
  }

  @Test
  @ExpectedToFail(
      value = "The row had no other field at the get, so the expectation covers none",
      withExceptions = AssertionError.class)
  void conditionalMoveKeepsFirstValueOfNewField() {
    Key<OldUser> source = OLD_GROUPS.getKey("first_value", 1);
    Key<OldUser> target = OLD_GROUPS.getKey("first_value", 2);
    runWithStore(
        store -> {
          store.put(source, new OldUser(1));
          OldUser user = store.get(source).orElseThrow();
          runWithStore(
              other -> other.put(NEW_GROUPS.getKey("first_value", 1), new NewUser(1, "b")));
          var _ = store.commit(new Batch().expect(source, user).put(target, user).delete(source));
        });

    List<NewUser> users =
        cluster.evaluate(
            "app-0",
            context ->
                Stream.of(1, 2)
                    .flatMap(
                        id -> context.getStore().get(NEW_GROUPS.getKey("first_value", id)).stream())
                    .toList());

    assertThat(users).containsExactly(new NewUser(1, "b"));
  }

  @Test
  void putAfterFailedDeleteKeepsCurrentValueOfNewField() {
    Key<OldUser> key = OLD_USERS.getKey("contended");
    Key<NewUser> newKey = NEW_USERS.getKey("contended");
    runWithStore(
        store -> {
          store.put(newKey, new NewUser(1, "a"));
          OldUser outdated = store.get(key).orElseThrow();
          runWithStore(other -> other.put(newKey, new NewUser(2, "b")));
          assertThat(store.commit(new Batch().expect(key, outdated).delete(key))).isFalse();
          store.put(key, new OldUser(3));
          assertThat(store.get(newKey)).hasValue(new NewUser(3, "b"));
        });
  }

  @Test
  void oldVersionReadsChangesAndDeletesRowThatItDoesNotMove() {
    Key<OldUser> key = OLD_USERS.getKey("deleted");
    runWithStore(
        store -> {
          store.put(NEW_USERS.getKey("deleted"), new NewUser(1, "a"));
          store.put(OLD_USERS.getKey("kept"), new OldUser(1));
          int visits = store.get(key).orElseThrow().visits();
          store.put(key, new OldUser(visits + 1));
          OldUser other = store.get(OLD_USERS.getKey("kept")).orElseThrow();
          store.put(OLD_USERS.getKey("kept"), new OldUser(other.visits() + 1));
          store.put(Table.of("carts", Cart.class).getKey("deleted"), new Cart(List.of()));
          store.delete(key);
          assertThat(store.get(key)).isEmpty();
        });
  }

  @Test
  void storeRefusesFunctionThatItDeclaresForAnotherTable() {
    Table<OldUser> guests = Table.of("guests", OldUser.class);
    var function =
        UpdateFunction.of(
            ADD_VISITS.name(), guests, OldUser.class, Integer.class, ADD_VISITS.body());
    runWithStore(
        store -> {
          store.put(guests.getKey(1), new OldUser(1));
          assertRefused(
              () -> store.update(guests.getKey(1), function, new OldUser(1)),
              "for table users at the store, but for table guests");
          store.put(guests.getKey(2), new OldUser(1));
          store.update(guests.getKey(2), ADD_VISITS, new OldUser(1));
          assertThat(store.get(guests.getKey(2))).hasValue(new OldUser(2));
          assertThat(store.get(guests.getKey(1))).hasValue(new OldUser(1));
        });
  }

  private static void assertRefused(ThrowingCallable write, String message) {
    assertThatThrownBy(write)
        .isInstanceOfSatisfying(
            ServiceException.class,
            e -> assertThat(e.getKind()).isEqualTo(ServiceException.Kind.UNAVAILABLE))
        .hasMessageContaining(message);
  }

  @Test
  void mapTypeAndRecordNeedDifferentVersions() {
    Key<UserMap> mapKey = Table.of("users", UserMap.class).getKey("map");
    Key<NewUser> newKey = NEW_USERS.getKey("map");
    var visits = new UserMap(Map.of("visits", 2));
    runWithStore(
        store -> {
          store.put(mapKey, new UserMap(Map.of("visits", 1, "email", "a")));
          store.put(mapKey, visits);
          assertThatThrownBy(() -> store.put(newKey, new NewUser(1, "a")))
              .hasMessageContaining("withVersion(2)");
          store.put(NEW_USERS.withVersion(2).getKey("map"), new NewUser(1, "a"));
          assertThat(store.get(mapKey).orElseThrow().fields()).containsKey("email");
          assertThatThrownBy(() -> store.put(mapKey, visits)).hasMessageContaining("version 2");
          assertThat(store.get(newKey)).hasValue(new NewUser(1, "a"));
        });
  }

  @Test
  void customCodecRemovesFieldThatItReads() {
    Key<Prices> key = Table.of("prices", new WrappedCodec<>(Codec.json(Prices.class))).getKey(2);
    var dollars = new Prices(Map.of(Currency.getInstance("USD"), 1));
    var euros = new Prices(Map.of(Currency.getInstance("EUR"), 2));
    runWithStore(
        store -> {
          store.put(key, dollars);
          assertThat(store.compareAndSet(key, dollars, euros)).isTrue();
          store.commit(new Batch().put(key, dollars).put(key, euros));
          var _ = store.putAsync(key, dollars);
        });

    runWithStore(store -> assertThat(store.get(key)).hasValue(dollars));
  }

  @Test
  void comparesValuesOfOldRows() {
    Key<NewUser> key = NEW_USERS.getKey("compared");
    var next = new NewUser(2, "b");
    runWithStore(
        store -> {
          store.put(OLD_USERS.getKey("compared"), new OldUser(1));
          NewUser current = store.get(key).orElseThrow();
          assertThat(store.compareAndSet(key, new NewUser(1, "other"), next)).isFalse();
          assertThat(store.commit(new Batch().expect(key, current).expect(key, null))).isFalse();
          assertThat(store.compareAndSet(key, current, next)).isTrue();
          assertThat(store.get(key)).hasValue(next);
        });
  }

  @Test
  void expectationAfterPutIgnoresNewField() {
    Key<OldUser> key = OLD_USERS.getKey("expected");
    var user = new OldUser(2);
    runWithStore(
        store -> {
          store.put(NEW_USERS.getKey("expected"), new NewUser(1, "a"));
          assertThat(store.commit(new Batch().put(key, user).expect(key, new OldUser(1))))
              .isFalse();
          assertThat(store.commit(new Batch().put(key, user).expect(key, user))).isTrue();
          assertThat(store.get(NEW_USERS.getKey("expected"))).hasValue(new NewUser(2, "a"));
        });
  }

  @Test
  void expectationAfterUpdateIsRefusedIfOnlyANewFieldDiffers() {
    Key<OldUser> key = OLD_USERS.getKey("updated");
    Function<OldUser, Batch> createBatch =
        expected -> new Batch().update(key, ADD_VISITS, new OldUser(1)).expect(key, expected);
    runWithStore(
        store -> {
          store.put(NEW_USERS.getKey("updated"), new NewUser(1, "a"));

          assertThat(store.commit(createBatch.apply(new OldUser(3)))).isFalse();
          assertThatThrownBy(() -> store.commit(createBatch.apply(new OldUser(2))))
              .hasMessageContaining("test the value in the function");
          assertThat(store.get(NEW_USERS.getKey("updated"))).hasValue(new NewUser(1, "a"));
        });
  }

  @Test
  void compareAndSetSucceedsAlthoughNewFieldChangesAndChangesBack() {
    Key<NewUser> newKey = NEW_USERS.getKey("toggled");
    var user = new OldUser(1);
    var isDone = new AtomicBoolean();
    runWithStore(store -> store.put(newKey, new NewUser(1, "0")));
    CompletableFuture<?> toggler =
        CompletableFuture.runAsync(
            () -> {
              for (int count = 1; !isDone.get(); count++) {
                var next = new NewUser(1, String.valueOf(count % 2));
                runWithStore(store -> store.put(newKey, next));
                LockSupport.parkNanos(count % 7 * 1_000_000L);
              }
            });
    List<Boolean> results = new ArrayList<>();
    try {
      while (results.size() < 300) {
        try {
          runWithStore(
              store -> results.add(store.compareAndSet(OLD_USERS.getKey("toggled"), user, user)));
        } catch (ServiceException e) {
          // A refusal is no wrong answer.
          assertThat(e.getKind())
              .isIn(ServiceException.Kind.UNAVAILABLE, ServiceException.Kind.OUTCOME_UNKNOWN);
        }
      }
    } finally {
      isDone.set(true);
      toggler.join();
    }

    assertThat(results).containsOnly(true);
  }

  @Test
  void unjoinedCommitOnOldRowApplies() {
    Key<NewUser> key = NEW_USERS.getKey("unjoined");
    var next = new NewUser(2, "b");
    runWithStore(
        store -> {
          store.put(OLD_USERS.getKey("unjoined"), new OldUser(1));
          var _ = store.commitAsync(new Batch().expect(key, new NewUser(1, null)).put(key, next));
        });

    runWithStore(store -> assertThat(store.get(key)).hasValue(next));
  }

  @Test
  void comparesRowWithUnsortedMap() {
    Key<Prices> key = Table.of("prices", Prices.class).withVersion(2).getKey(1);
    byte[] unsorted = "{\"cents\":{\"USD\":1,\"EUR\":2}}".getBytes(UTF_8);
    runWithStore(
        store -> {
          store.put(Table.of("prices", Codec.bytes()).getKey(1), unsorted);
          Prices current = store.get(key).orElseThrow();
          assertThat(store.compareAndSet(key, current, new Prices(Map.of()))).isTrue();
        });
  }

  @Test
  void oldUpdateFunctionRefusesArgumentWithNewField() {
    var newFunction =
        UpdateFunction.of(
            "add_visits",
            NEW_USERS,
            NewUser.class,
            Integer.class,
            (_, user) -> new Update<>(user, 0));
    runWithStore(
        store ->
            assertThatThrownBy(
                    () -> store.update(NEW_USERS.getKey(1), newFunction, new NewUser(1, "a")))
                .isInstanceOfSatisfying(
                    ServiceException.class,
                    e -> assertThat(e.getKind()).isEqualTo(ServiceException.Kind.UNAVAILABLE))
                .hasMessageContainingAll("add_visits", "a new name"));
  }

  @Test
  void modifiedValueIsNotVisibleToOtherReads() {
    Key<Cart> key = Table.of("carts", Cart.class).getKey(1);
    runWithStore(store -> store.put(key, new Cart(List.of("milk"))));

    for (int run = 0; run < 20; run++) {
      runWithStore(
          store -> {
            Cart cart = store.get(key).orElseThrow();
            assertThat(cart.items()).containsExactly("milk");
            cart.items().add("unsaved");
          });
    }
  }

  private static NewUser getUser(String name) {
    return cluster.evaluate(
        "app-0", context -> context.getStore().get(NEW_USERS.getKey(name)).orElseThrow());
  }

  private static void runWithStore(Consumer<StoreWriter> task) {
    cluster.evaluate(
        "app-0",
        context -> {
          task.accept(context.getStore());
          return true;
        });
  }
}
