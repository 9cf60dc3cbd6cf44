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
import dev.pulsecache.api.Update;
import dev.pulsecache.api.UpdateFunction;
import dev.pulsecache.store.backup.BackupManifest;
import dev.pulsecache.store.client.ApplicationBuild;
import dev.pulsecache.store.client.StoreClient;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BiFunction;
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
  private static final Table<JsonNode> TREES = Table.of("trees", JsonNode.class);
  private static final UpdateFunction<JsonNode, String, String> RENAME =
      declareFunction(
          "rename", (_, name) -> new Update<>(parseTree(PIE.replace("pie", name)), name));
  private static final UpdateFunction<JsonNode, String, String> REMOVE =
      declareFunction(
          "remove", (row, name) -> new Update<>(row.orElseThrow().asObject().without(name), name));
  private static final UpdateFunction<JsonNode, String, String> ADD_ALLERGENS =
      declareFunction("add", (_, name) -> new Update<>(parseTree(CAKE), name));

  private static final UpdateFunction<JsonNode, String, String> FILTER =
      declareFunction(
          "filter",
          (row, text) ->
              new Update<>(
                  row.orElseThrow().asObject().removeIf(value -> value.asString().equals(text)),
                  text));
  private static final UpdateFunction<JsonNode, String, String> REBUILD_FIRST =
      declareFunction(
          "rebuild_first",
          (row, json) -> new Update<>(row.orElseThrow().asArray().set(0, parseTree(json)), json));
  private static final UpdateFunction<JsonNode, String, String> ADVANCE =
      declareFunction(
          "advance",
          (row, name) -> {
            var elements = row.orElseThrow().asArray();
            elements.remove(0);
            elements.get(0).asObject().put("name", name);
            return new Update<>(elements, name);
          });
  private static final UpdateFunction<JsonNode, String, String> REPLACE_ALL =
      declareFunction("replace_all", (_, json) -> new Update<>(parseTree(json), json));

  private static UpdateFunction<JsonNode, String, String> declareFunction(
      String name, BiFunction<Optional<JsonNode>, String, Update<JsonNode, String>> body) {
    return UpdateFunction.of(name, TREES, String.class, String.class, body);
  }

  /** Returns the declaration of a caller whose own copy of {@code function} has other code. */
  private static UpdateFunction<JsonNode, String, String> changeCode(
      UpdateFunction<JsonNode, String, String> function) {
    return declareFunction(function.name(), function.body().andThen(update -> update));
  }

  private static JsonNode parseTree(String json) {
    return TREES.getCodec().decode(json.getBytes(UTF_8));
  }

  private void updateTree(
      String instance, UpdateFunction<JsonNode, String, String> function, String argument) {
    cluster.evaluate(
        instance, context -> context.getStore().update(TREES.getKey(1), function, argument));
  }

  private JsonNode getTree() {
    return cluster.evaluate(
        READER, context -> context.getStore().get(TREES.getKey(1)).orElseThrow());
  }

  private void startStore() {
    cluster =
        new StoreCluster(
            directory,
            1,
            Map.of("app", 2),
            Map.of(),
            registry ->
                List.of(RENAME, REMOVE, ADD_ALLERGENS, FILTER, REBUILD_FIRST, ADVANCE, REPLACE_ALL)
                    .forEach(registry::addUpdateFunction));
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
  void writeOfAnotherServiceKeepsTheBuildsOfBoth() {
    startStore();
    startDeployment();
    putProduct(READER, "cake", CAKE);
    startBuild(WRITER, "billing", "old");
    putProduct(WRITER, "cake", CAKE.replace("cake", "tart"));
    startBuild(WRITER, "billing", "new");
    putProduct(WRITER, "cake", CAKE);
    putProduct(READER, "cake", CAKE.replace("cake", "tart"));

    for (String service : List.of("app", "billing")) {
      startBuild(WRITER, service, "old");
      assertOldBuildKeepsAllergens();
    }
    putProduct(READER, "cake", PIE);
  }

  @Test
  void earlierFunctionRemovesNoMemberThatItDoesNotKnow() {
    startStore();
    startDeployment();
    putRow(READER, TREES.getKey(1), parseTree(CAKE));

    assertThatThrownBy(() -> updateTree(WRITER, RENAME, "pie"))
        .hasMessageContainingAll("allergens", "later build");
    assertThatThrownBy(() -> updateTree(READER, changeCode(RENAME), "pie"))
        .hasMessageContainingAll("allergens", "other code at the store");
    assertThat(getTree()).isEqualTo(parseTree(CAKE));
  }

  @Test
  void earlierFunctionRemovesNoMemberOfOneOfTwoElements() {
    startStore();
    startDeployment();
    putRow(READER, TREES.getKey(1), parseTree("[" + CAKE + "," + CAKE + "]"));

    assertThatThrownBy(() -> updateTree(WRITER, REBUILD_FIRST, PIE))
        .hasMessageContainingAll("allergens", "later build");
  }

  @Test
  void earlierFunctionRemovesNoMemberWhileItRemovesAnotherElement() {
    startStore();
    startDeployment();
    putRow(READER, TREES.getKey(1), parseTree("[" + CAKE + "," + PIE + "]"));

    assertThatThrownBy(() -> updateTree(WRITER, REPLACE_ALL, "[{\"name\":\"cake\"}]"))
        .hasMessageContainingAll("allergens", "later build");
  }

  @Test
  @ExpectedToFail(
      value = "The element that has left its array explains the loss of its probe",
      withExceptions = AssertionError.class)
  void earlierFunctionRemovesNoMemberOfAnElementThatItMoves() {
    startStore();
    startDeployment();
    putRow(READER, TREES.getKey(1), parseTree("{\"lines\":[" + CAKE + "],\"saved\":[]}"));

    assertThatThrownBy(
            () -> updateTree(WRITER, REPLACE_ALL, "{\"lines\":[],\"saved\":[{\"name\":\"cake\"}]}"))
        .hasMessageContainingAll("allergens", "later build");
  }

  @Test
  void earlierFunctionRemovesOneElementAndChangesAnotherInPlace() {
    startStore();
    startDeployment();
    putRow(READER, TREES.getKey(1), parseTree("[" + CAKE + "," + PIE + "]"));

    updateTree(WRITER, ADVANCE, "tart");

    assertThat(getTree()).isEqualTo(parseTree("[" + PIE.replace("pie", "tart") + "]"));
  }

  @Test
  void functionWithOtherCodeRemovesMembersByTheirValues() {
    startStore();
    startDeployment();
    putRow(READER, TREES.getKey(1), parseTree(CAKE));

    updateTree(READER, changeCode(FILTER), "nuts");
    updateTree(READER, changeCode(FILTER), "cake");

    assertThat(getTree()).isEmpty();
  }

  @Test
  void functionRemovesMemberIfItKeepsOthersOrIsOfTheLatestBuild() {
    startStore();
    startDeployment();
    putRow(READER, TREES.getKey(1), parseTree(CAKE));

    updateTree(WRITER, changeCode(REMOVE), "allergens");
    assertThat(getTree().has("allergens")).isFalse();
    putRow(READER, TREES.getKey(1), parseTree(CAKE));
    updateTree(READER, RENAME, "pie");
    assertThat(getTree()).isEqualTo(parseTree(PIE));
  }

  @Test
  void earlierBuildRemovesNoMemberThatAFunctionOfALaterOneAdded() {
    startStore();
    startDeployment();

    updateTree(READER, ADD_ALLERGENS, "");

    assertOldBuildIsRefused(TREES.getKey(1), parseTree(PIE));
  }

  @Test
  @ExpectedToFail(
      value = "A function with other code than its caller's may be earlier or later",
      withExceptions = AssertionError.class)
  void earlierBuildRemovesNoMemberThatALaterFunctionAddedForIt() {
    startStore();
    startDeployment();

    updateTree(WRITER, changeCode(ADD_ALLERGENS), "");

    assertOldBuildIsRefused(TREES.getKey(1), parseTree(PIE));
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
            "{'total':1,'coupon':null,'items':[{'sku':1,'allergens':2},{'sku':2}],'log':[{'sku':1}]}",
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
  void earlierBuildRemovesNoMemberOfANestedOrMovedElement() {
    startStore();
    startDeployment();
    String stored =
        "{'lines':[{'sku':1,'item':%s},{'sku':2,'item':%s}],'saved':[]}".replace('\'', '"');
    String nested = "{'lines':[{'sku':1,'item':%s}],'saved':[]}".replace('\'', '"');
    String moved =
        "{'lines':[{'sku':2,'item':%2$s}],'saved':[{'sku':1,'item':%1$s}]}".replace('\'', '"');
    String rebuilt = PIE.replace("pie", "cake");
    putProduct(READER, "cart", stored.formatted(CAKE, rebuilt));

    for (String replacement :
        List.of(nested.formatted(rebuilt), moved.formatted(rebuilt, rebuilt))) {
      assertOldBuildIsRefused(PRODUCTS.getKey("cart"), replacement.getBytes(UTF_8));
    }
    putProduct(WRITER, "cart", moved.formatted(CAKE, rebuilt));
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
