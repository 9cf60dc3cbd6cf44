package dev.pulsecache.store;

import static dev.pulsecache.store.TestApplication.READER;
import static dev.pulsecache.store.TestApplication.WRITER;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.pulsecache.api.Codec;
import dev.pulsecache.api.Key;
import dev.pulsecache.api.Row;
import dev.pulsecache.api.ServiceException;
import dev.pulsecache.api.Table;
import dev.pulsecache.store.backup.BackupManifest;
import dev.pulsecache.store.client.ApplicationBuild;
import dev.pulsecache.store.client.StoreClient;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import tools.jackson.databind.JsonNode;

/** An earlier build of an application removes no member from content that no type describes. */
final class RowBuildTest extends StoreScenario {
  record Event(Map<String, Object> attributes) {}

  record Document(JsonNode content) {}

  private static final String CAKE = "{\"name\":\"cake\",\"allergens\":\"nuts\"}";
  private static final String PIE = "{\"name\":\"pie\"}";
  private static final Table<byte[]> PRODUCTS = Table.of("products", Codec.bytes());

  private void startStore() {
    cluster = new StoreCluster(directory, 1, Map.of("app", 2), Map.of(), _ -> {});
  }

  /** Starts build {@code id} on {@code instance}, later than every write so far. */
  private void startBuild(String instance, String service, String id) {
    long nowMs = System.currentTimeMillis();
    StoreCluster.waitUntil(() -> System.currentTimeMillis() > nowMs);
    StoreClient client = cluster.evaluate(instance, StoreClient::fromContext);
    ApplicationBuild build = client.createBuild(service, id);
    client.setBuild(build);
  }

  /** Afterwards {@code WRITER} runs the old build, and {@code READER} the new one. */
  private void startDeployment() {
    startBuild(WRITER, "app", "old");
    putProduct(WRITER, "earlier", CAKE);
    startBuild(READER, "app", "new");
  }

  private <V> void putRow(String instance, Key<V> key, V value) {
    cluster.evaluate(instance, context -> context.getStore().putAsync(key, value).join());
  }

  private void putProduct(String instance, String name, String json) {
    putRow(instance, PRODUCTS.getKey(name), json.getBytes(UTF_8));
  }

  private <V> void assertOldBuildIsRefused(Key<V> key, V value) {
    assertThatThrownBy(() -> putRow(WRITER, key, value))
        .isInstanceOfSatisfying(
            ServiceException.class,
            e -> assertThat(e.getKind()).isEqualTo(ServiceException.Kind.UNAVAILABLE))
        .hasMessageContainingAll("allergens", "later build", "version 2");
  }

  private void assertOldBuildKeepsAllergens() {
    assertOldBuildIsRefused(PRODUCTS.getKey("cake"), PIE.getBytes(UTF_8));
  }

  @Test
  void buildsThatStartInOneMillisecondDiffer() {
    startStore();
    StoreClient oldClient = cluster.evaluate(WRITER, StoreClient::fromContext);
    StoreClient newClient = cluster.evaluate(READER, StoreClient::fromContext);
    for (int round = 0; round < 20; round++) {
      oldClient.setBuild(oldClient.createBuild("app" + round, "old"));
      newClient.setBuild(newClient.createBuild("app" + round, "new"));
      putProduct(WRITER, "earlier", CAKE);
      putProduct(READER, "cake" + round, CAKE);

      assertOldBuildIsRefused(PRODUCTS.getKey("cake" + round), PIE.getBytes(UTF_8));
    }
  }

  @Test
  void earlierBuildRemovesNoMemberOfBytesObjectOrTree() {
    startStore();
    startDeployment();
    Key<Event> event = Table.of("events", Event.class).getKey(1);
    Key<Document> document = Table.of("documents", Document.class).getKey(1);
    Codec<JsonNode> trees = Codec.json(JsonNode.class);
    putProduct(READER, "cake", CAKE);
    putRow(READER, event, new Event(Map.of("allergens", "nuts")));
    putRow(READER, document, new Document(trees.decode(CAKE.getBytes(UTF_8))));

    assertOldBuildKeepsAllergens();
    assertOldBuildIsRefused(event, new Event(Map.of()));
    assertOldBuildIsRefused(document, new Document(trees.decode(PIE.getBytes(UTF_8))));
  }

  @Test
  void sameBuildLaterBuildAndOtherServiceRemoveMembers() {
    startStore();
    startDeployment();
    putProduct(READER, "earlier", PIE);
    putProduct(READER, "same", CAKE);
    putProduct(READER, "other", CAKE);

    startBuild(WRITER, "app", "new");
    putProduct(WRITER, "same", PIE);
    startBuild(WRITER, "billing", "old");
    putProduct(WRITER, "other", PIE);

    List<Row<byte[]>> rows =
        cluster.evaluate(READER, context -> context.getStore().scan(PRODUCTS.getKey()));
    assertThat(rows)
        .hasSize(3)
        .allSatisfy(row -> assertThat(row.value()).asString(UTF_8).isEqualTo(PIE));
  }

  @Test
  void earlierBuildChangesAppendsAndRemovesElements() {
    startStore();
    startDeployment();
    String stored = "{'total':1,'coupon':{'code':'a'},'items':[{'sku':1,'allergens':1},{'sku':2}]}";

    for (String replacement :
        List.of(
            stored.replace("'total':1", "'total':2"),
            stored.replace("{'code':'a'}", "null"),
            stored.replace("]", ",{'sku':3}]"),
            stored.replace("{'sku':1,'allergens':1},", ""))) {
      putProduct(READER, "cart", stored.replace('\'', '"'));
      putProduct(WRITER, "cart", replacement.replace('\'', '"'));
    }
    putProduct(READER, "cart", stored.replace('\'', '"'));

    assertOldBuildIsRefused(
        PRODUCTS.getKey("cart"),
        stored.replace(",'allergens':1", "").replace('\'', '"').getBytes(UTF_8));
  }

  @Test
  void buildThatWroteNothingKeepsItsPositionAfterARestart() {
    startStore();
    startBuild(WRITER, "app", "old");
    StoreCluster.waitUntil(
        () ->
            cluster.evaluate(
                WRITER,
                context ->
                    context
                        .getStore()
                        .get(Table.of("pulse.builds", Long.class).getKey("app", "old"))
                        .isPresent()));
    startBuild(READER, "app", "new");
    putProduct(READER, "cake", CAKE);

    startBuild(WRITER, "app", "old");

    assertOldBuildKeepsAllergens();
  }

  @Test
  void orderSurvivesWritesAndRestartsOfTheEarlierBuild() throws Exception {
    startStore();
    startDeployment();
    putProduct(READER, "cake", CAKE);
    putProduct(WRITER, "cake", CAKE.replace("cake", "tart"));
    startBuild(WRITER, "app", "old");
    growStore(2);
    for (int shardIndex = 0; shardIndex < 2; shardIndex++) {
      restartProcess(cluster.awaitLeaderId(shardIndex));
      cluster.awaitLeaderId(shardIndex);
    }

    assertOldBuildKeepsAllergens();
    putProduct(WRITER, "cake", CAKE.replace("\"nuts\"", "null"));
    putRow(WRITER, PRODUCTS.withVersion(2).getKey("cake"), "{}".getBytes(UTF_8));
  }

  @Test
  void buildsThatStartTogetherKeepEachOthersMembers() {
    startStore();
    startBuild(READER, "app", "new");
    startBuild(WRITER, "app", "old");
    putProduct(WRITER, "cake", PIE);
    putProduct(READER, "cake", CAKE);

    assertOldBuildKeepsAllergens();
  }

  @Test
  void backupHasTheFormatOfTheLastRelease() throws Exception {
    startStore();
    startDeployment();
    putProduct(READER, "cake", CAKE);
    Path backup = writeBackup("backup");

    restoreBackup(WRITER, backup, Map.of());

    putProduct(WRITER, "cake", PIE);
    assertThat(BackupManifest.readFrom(backup).formatVersion()).isEqualTo(4);
  }

  @Test
  @ExpectedToFail(
      value = "Rows have a build only from cluster version 3",
      withExceptions = AssertionError.class)
  void earlierBuildRemovesNoMemberBeforeFinalization() throws Exception {
    ReleasedStoreTest.extractStore("b98583b", directory);
    cluster = new StoreCluster(directory, 2, Map.of("app", 2), Map.of(), _ -> {});
    startDeployment();
    putProduct(READER, "cake", CAKE);

    assertOldBuildKeepsAllergens();
  }

  @Test
  @ExpectedToFail(
      value = "The builds of different services have no order",
      withExceptions = AssertionError.class)
  void otherServiceRemovesNoMemberThatItDoesNotKnow() {
    startStore();
    startBuild(WRITER, "billing", "old");
    startBuild(READER, "app", "new");
    putProduct(READER, "cake", CAKE);

    assertOldBuildKeepsAllergens();
  }

  @Test
  void earlierBuildRemovesNoMemberWhileItRemovesAnotherElement() {
    startStore();
    startDeployment();
    putProduct(READER, "cart", "[" + CAKE + "," + PIE + "]");

    assertOldBuildIsRefused(PRODUCTS.getKey("cart"), "[{\"name\":\"cake\"}]".getBytes(UTF_8));
  }

  @Test
  @ExpectedToFail(
      value = "Only the time of its first start shows the age of a build",
      withExceptions = AssertionError.class)
  void earlierBuildThatFirstRunsLaterRemovesNoMember() {
    startStore();
    startBuild(READER, "app", "new");
    putProduct(READER, "cake", CAKE);
    startBuild(WRITER, "app", "old");

    assertOldBuildKeepsAllergens();
  }

  @Test
  @ExpectedToFail(value = "Binary content shows no members", withExceptions = AssertionError.class)
  void earlierBuildRemovesNoFieldOfBinaryRow() {
    startStore();
    startDeployment();
    putProduct(READER, "cake", "cake,allergens");

    assertOldBuildIsRefused(PRODUCTS.getKey("cake"), "pie".getBytes(UTF_8));
  }
}
