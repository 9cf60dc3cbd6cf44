package dev.pulsecache.store;

import static dev.pulsecache.store.TestApplication.READER;
import static dev.pulsecache.store.TestApplication.WRITER;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.pulsecache.api.Batch;
import dev.pulsecache.api.Codec;
import dev.pulsecache.api.Registry;
import dev.pulsecache.api.Row;
import dev.pulsecache.api.ServiceException;
import dev.pulsecache.api.StoreWriter;
import dev.pulsecache.api.Table;
import dev.pulsecache.api.Update;
import dev.pulsecache.api.UpdateFunction;
import dev.pulsecache.api.internal.RowStamp;
import dev.pulsecache.config.InvalidInputException;
import dev.pulsecache.protocol.ClusterVersion;
import dev.pulsecache.store.RowEvolutionTest.WrappedCodec;
import dev.pulsecache.store.backup.BackupManifest;
import dev.pulsecache.store.client.KeyValue;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

/** The store keeps each row's stamp, and refuses an older writer. */
final class RowStampTest extends StoreScenario {
  record OldOffer(Map<String, Integer> price) {}

  record Price(int cents, int discount) {}

  record Offer(Price price) {}

  private static final int ROW_COUNT = 20;
  private static final Offer OFFER = new Offer(new Price(100, 30));
  private static final OldOffer OLD_OFFER = new OldOffer(Map.of("cents", 200));
  private static final Table<OldOffer> OLD_OFFERS = Table.of("offers", OldOffer.class);
  private static final Table<Offer> UNVERSIONED_OFFERS = Table.of("offers", Offer.class);
  private static final Table<Offer> OFFERS = UNVERSIONED_OFFERS.withVersion(2);
  private static final UpdateFunction<Offer, Offer, Boolean> SET_OFFER =
      UpdateFunction.of(
          "set_offer", OFFERS, Offer.class, Boolean.class, (_, offer) -> new Update<>(offer, true));
  private static final UpdateFunction<OldOffer, OldOffer, Boolean> SET_OLD_OFFER =
      UpdateFunction.of(
          "set_old_offer",
          OLD_OFFERS,
          OldOffer.class,
          Boolean.class,
          (_, offer) -> new Update<>(offer, true));

  private static void registerFunctions(Registry registry) {
    registry.addUpdateFunction(SET_OFFER);
    registry.addUpdateFunction(SET_OLD_OFFER);
  }

  private void startOfferCluster(Path stateDirectory, int shardCount) {
    cluster =
        new StoreCluster(
            stateDirectory,
            shardCount,
            Map.of("app", 2),
            Map.of(),
            RowStampTest::registerFunctions);
  }

  @Test
  void stampsSurviveReshardRestoreAndRestart() throws Exception {
    startOfferCluster(directory, 1);
    putOffers();
    assertOldWritesAreRefused();
    Path backup = writeBackup("backup");
    assertThat(BackupManifest.readFrom(backup).formatVersion()).isEqualTo(4);

    growStore(2);
    assertOldWritesAreRefused();

    // The restore must notice rows that differ only in their stamps.
    for (int index = 0; index < ROW_COUNT; index++) {
      var key = UNVERSIONED_OFFERS.withVersion(3).getKey(index);
      runWithStore(store -> store.put(key, OFFER));
    }
    restoreBackup(WRITER, backup, Map.of());
    for (int shardIndex = 0; shardIndex < 2; shardIndex++) {
      restartProcess(cluster.awaitLeaderId(shardIndex));
      cluster.awaitLeaderId(shardIndex);
    }
    assertOldWritesAreRefused();
    putOffers();
  }

  /** Half of the rows have the stamp that takes no bytes. */
  private void putOffers() {
    runWithStore(
        store -> {
          for (int index = 0; index < ROW_COUNT; index += 2) {
            store.put(UNVERSIONED_OFFERS.getKey(index), OFFER);
            store.update(OFFERS.getKey(index + 1), SET_OFFER, OFFER);
          }
        });
  }

  private void assertOldWritesAreRefused() {
    for (int index = 0; index < ROW_COUNT; index++) {
      var key = OLD_OFFERS.getKey(index);
      var current = new OldOffer(Map.of("cents", 100, "discount", 30));
      String message = index % 2 == 0 ? "withVersion(2)" : "has version 2";
      assertRefused(store -> store.put(key, OLD_OFFER), message);
      assertRefused(store -> store.compareAndSet(key, current, OLD_OFFER), message);
      assertRefused(store -> store.update(key, SET_OLD_OFFER, OLD_OFFER), message);
    }
    var key = OLD_OFFERS.getKey(1);
    assertRefused(store -> store.commit(new Batch().delete(key).put(key, OLD_OFFER)), "version 2");
    List<Row<Offer>> rows =
        cluster.evaluate(READER, context -> context.getStore().scan(OFFERS.getKey()));
    assertThat(rows).hasSize(ROW_COUNT).extracting(Row::value).containsOnly(OFFER);
  }

  @Test
  void initialValueHasTheVersionOfTheStoresTable() {
    cluster =
        new StoreCluster(
            directory,
            1,
            Map.of("app", 2),
            Map.of(),
            registry -> {
              registerFunctions(registry);
              registry.addInitialValues(OFFERS, _ -> OFFER);
            });
    var key = OLD_OFFERS.getKey(1);

    assertRefused(store -> store.put(key, OLD_OFFER), "has version 2");
    assertRefused(store -> store.update(key, SET_OLD_OFFER, OLD_OFFER), "has version 2");
    runWithStore(store -> assertThat(store.get(OFFERS.getKey(1))).hasValue(OFFER));
    runWithStore(store -> store.put(OFFERS.getKey(1), OFFER));
  }

  @Test
  void putCreatesRowWhoseInitialValueFunctionThrows() {
    cluster =
        new StoreCluster(
            directory,
            1,
            Map.of("app", 2),
            Map.of(),
            registry ->
                registry.addInitialValues(
                    OFFERS,
                    key -> {
                      throw new IllegalArgumentException("no offer " + key);
                    }));

    runWithStore(store -> store.put(OFFERS.getKey(1), OFFER));

    runWithStore(store -> assertThat(store.get(OFFERS.getKey(1))).hasValue(OFFER));
  }

  @Test
  void firstWriteOfAClientCarriesTheArgumentsFingerprint() {
    startOfferCluster(directory, 1);
    var oldFunction =
        UpdateFunction.of(
            SET_OFFER.name(), OLD_OFFERS, OldOffer.class, Boolean.class, SET_OLD_OFFER.body());

    assertRefused(store -> store.update(OLD_OFFERS.getKey(1), oldFunction, OLD_OFFER), "new name");
  }

  @Test
  void storeOfAnEarlierReleaseKeepsStampsOnceItIsFinalized() throws Exception {
    startOfferCluster(directory.resolve("new"), 2);
    putOffers();
    Path stampedBackup = writeBackup("stamped");
    cluster.close();
    ReleasedStoreTest.extractStore("b98583b", directory);
    startOfferCluster(directory, 2);

    assertRefused(store -> store.put(OFFERS.getKey(1), OFFER), "pulse upgrade finalize");
    assertRefused(
        store -> store.update(OFFERS.getKey(1), SET_OFFER, OFFER), "pulse upgrade finalize");
    assertThatThrownBy(() -> restoreBackup(WRITER, stampedBackup, Map.of()))
        .isInstanceOf(InvalidInputException.class)
        .hasMessageContainingAll("format 4", "pulse upgrade finalize");
    runWithStore(
        store -> {
          store.put(OLD_OFFERS.getKey(1), OLD_OFFER);
          store.update(OLD_OFFERS.getKey(2), SET_OLD_OFFER, OLD_OFFER);
          store.put(TestApplication.COUNTERS.getKey("new"), 1L);
        });
    assertThat(BackupManifest.readFrom(writeBackup("unstamped")).formatVersion()).isEqualTo(3);

    finalizeUpgrade();

    runWithStore(store -> store.put(OLD_OFFERS.getKey(1), OLD_OFFER));
    runWithStore(store -> store.put(OFFERS.getKey(1), OFFER));
    assertRefused(store -> store.put(OLD_OFFERS.getKey(1), OLD_OFFER), "has version 2");
  }

  @Test
  void rowsWithoutStampsKeepFieldsThatTheWriterCannotSee() throws Exception {
    record OldPrice(int cents) {}
    Table<Price> prices = Table.of("prices", new WrappedCodec<>(Codec.json(Price.class)));
    Table<OldPrice> oldPrices = Table.of("prices", new WrappedCodec<>(Codec.json(OldPrice.class)));
    var setPrice =
        UpdateFunction.of(
            "set_price",
            prices,
            Price.class,
            Boolean.class,
            (_, price) -> new Update<>(price, true));
    var setOldPrice =
        UpdateFunction.of(
            "set_price",
            oldPrices,
            OldPrice.class,
            Boolean.class,
            (_, price) -> new Update<>(price, true));
    ReleasedStoreTest.extractStore("b98583b", directory);
    cluster =
        new StoreCluster(
            directory,
            2,
            Map.of("app", 2),
            Map.of(),
            registry -> registry.addUpdateFunction(setPrice));
    runWithStore(store -> store.put(prices.getKey(1), OFFER.price()));

    assertRefused(store -> store.put(oldPrices.getKey(1), new OldPrice(1)), "/discount");
    assertRefused(
        store -> store.update(oldPrices.getKey(1), setOldPrice, new OldPrice(1)), "/discount");
    finalizeUpgrade();
    assertRefused(store -> store.put(oldPrices.getKey(1), new OldPrice(1)), "/discount");

    runWithStore(store -> assertThat(store.get(prices.getKey(1))).hasValue(OFFER.price()));
  }

  @Test
  void putsThatAreInFlightDuringFinalizationAreCheckedAndStamped() throws Exception {
    ReleasedStoreTest.extractStore("b98583b", directory);
    startOfferCluster(directory, 2);
    for (int index = 0; index < ROW_COUNT; index++) {
      var key = OLD_OFFERS.getKey(index);
      // Opens the sessions of both instances with each shard.
      runWithStore(store -> store.put(key, OLD_OFFER));
      startOldPut(index).join();
    }
    cluster
        .getNetwork()
        .blockTraffic(
            (sender, receiver) ->
                (sender.equals(READER) && receiver.startsWith("store")) || receiver.equals(READER));
    CompletableFuture<?> conflictingPut = startOldPut(1);
    CompletableFuture<?> otherPut = startOldPut(2);

    finalizeUpgrade();
    runWithStore(store -> store.put(OFFERS.getKey(1), OFFER));
    cluster.getNetwork().unblockTraffic();

    assertThatThrownBy(conflictingPut::join).hasMessageContaining("has version 2");
    otherPut.join();
    runWithStore(store -> assertThat(store.get(OFFERS.getKey(1))).hasValue(OFFER));
    assertRefused(store -> store.put(UNVERSIONED_OFFERS.getKey(2), OFFER), "withVersion(2)");
  }

  /** Returns once the event loop of {@code READER} has the put. */
  private CompletableFuture<?> startOldPut(int index) {
    var started = new CompletableFuture<Boolean>();
    CompletableFuture<?> put =
        cluster.evaluateAsync(
            READER,
            Duration.ofSeconds(30),
            context -> {
              var write = context.getStore().putAsync(OLD_OFFERS.getKey(index), OLD_OFFER);
              started.complete(true);
              return write.join();
            });
    started.join();
    return put;
  }

  private void finalizeUpgrade() {
    for (int shardIndex = 0; shardIndex < 2; shardIndex++) {
      for (String id : listReplicaIds(shardIndex)) {
        cluster.getReplica(id).raiseClusterVersion(ClusterVersion.V2).join();
      }
    }
    StoreCluster.waitUntil(
        () -> cluster.listShardClients(WRITER).getFirst().getClusterVersion() == ClusterVersion.V2);
  }

  @Test
  void onlyAStampOtherThanTheFirstPlainOneTakesBytes() {
    var unstamped = new KeyValue(new byte[1], new byte[2]);
    int unstampedBytes = KeyValue.encodeList(List.of(unstamped)).length;

    for (RowStamp stamp : List.of(RowStamp.NONE, RowStamp.FIRST_PLAIN, new RowStamp(2, -1))) {
      var row = new KeyValue(unstamped.key(), unstamped.value(), stamp);
      byte[] message = KeyValue.encodeList(List.of(row));

      assertThat(KeyValue.decodeList(message).getFirst().hasContentOf(row)).isTrue();
      assertThat(message.length - unstampedBytes)
          .isEqualTo(row.getEncodedBytes() - unstamped.getEncodedBytes())
          .isEqualTo(stamp.version() == 2 ? 12 : 0);
    }
  }

  private void assertRefused(Consumer<StoreWriter> write, String message) {
    assertThatThrownBy(() -> runWithStore(write))
        .isInstanceOfSatisfying(
            ServiceException.class,
            e -> assertThat(e.getKind()).isEqualTo(ServiceException.Kind.UNAVAILABLE))
        .hasMessageContaining(message);
  }

  private void runWithStore(Consumer<StoreWriter> task) {
    cluster.evaluate(
        WRITER,
        context -> {
          task.accept(context.getStore());
          return true;
        });
  }
}
