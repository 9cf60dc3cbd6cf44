package dev.pulsecache.config;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ZonesTest {
  private static final String LISTED =
      """
      services:
        pages: {dns: {name: pages.example, link_port: 1, admin_port: 2}}
      security: {allow_plaintext: true}
      store:
        shards:
          - replicas:
              - {id: s0, zone: b, link: "a:1", raft: "a:2", admin: "a:3", data_directory: /d}
              - {id: s1, zone: a, link: "b:1", raft: "b:2", admin: "b:3", data_directory: /d}
              - {id: s2, zone: c, link: "c:1", raft: "c:2", admin: "c:3", data_directory: /d}
      """;

  @TempDir Path directory;

  @Test
  void takesTheZonesFromACountAListOrTheProcesses() {
    assertThat(parseConfig("zones: 2").zones().names()).containsExactly("zone-0", "zone-1");
    assertThat(parseConfig("zones: [west, east]").zones().selectZone(3)).isEqualTo("east");
    assertThat(parseConfig(LISTED).zones().names()).containsExactly("a", "b", "c");
  }

  @Test
  void writesAZoneOnlyIfTheFileHasOne() throws IOException {
    for (String text : List.of(LISTED, LISTED.replaceAll("zone: ., ", ""))) {
      ClusterFile file = ClusterFile.parse(text);
      Path copy = directory.resolve("cluster.yaml");
      file.withProcesses(file.getConfig().getProcesses()).write(copy);

      assertThat(ClusterFile.read(copy).getConfig()).isEqualTo(file.getConfig());
      assertThat(Files.readString(copy).contains("zone")).isEqualTo(text.contains("zone"));
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          zones: 0            | zone: b  | zones: expected an integer of at least 1 (found "0")
          zones: three        | zone: b  | zones: expected an integer (found "three")
          zones: []           | zone: b  | zones: expected 1 to 64 zones, found 0
          zones: [a, b, c, a] | zone: b  | zones[3]: another zone has the same name
          zones: [a, b, c]    | zone: d  | replicas[0].zone: expected one of the zones [a, b, c] (found "d")
          name: shop          | zone: .. | replicas[0].zone: expected a name
          name: shop          | zone: ~  | replicas[0].zone: required field is missing
          """)
  void rejectsInvalidZone(String topLevelField, String replicaField, String expectedMessage) {
    assertThatThrownBy(() -> parseConfig(LISTED.replace("zone: b", replicaField) + topLevelField))
        .message()
        .hasLineCount(1)
        .contains(expectedMessage);
  }

  @Test
  void findsAMajorityInOneOfSeveralZones() {
    assertThat(findMajorityZone(LISTED)).isEmpty();
    assertThat(findMajorityZone(LISTED.replace("zone: c", "zone: a"))).hasValue("a");
    assertThat(findMajorityZone("zones: 2")).hasValue("zone-0");
    assertThat(findMajorityZone("zones: 1")).isEmpty();
    assertThat(findMajorityZone("zones: 3")).isEmpty();
  }

  @Test
  void shardsHaveFiveReplicasByDefaultInThreeZones() {
    assertThat(parseConfig("zones: 2").store().replicaCount()).isEqualTo(3);
    assertThat(parseConfig("zones: 3").store().replicaCount()).isEqualTo(5);
    assertThat(parseConfig("{zones: 3, store: {replicas: 3}}").store().replicaCount()).isEqualTo(3);
    assertThat(parseConfig(LISTED).store().replicaCount()).isEqualTo(3);
    assertThatThrownBy(() -> parseConfig("store: {replicas: 4}"))
        .hasMessageContaining("store.replicas: expected 3 or 5");
  }

  @Test
  void onlyAnInstanceOfADnsServiceChoosesItsZone() {
    ClusterConfig config = parseConfig(LISTED);

    assertThat(config.getOwnProcess("pages-x7", "c").zone()).isEqualTo("c");
    assertThat(config.getOwnProcess("s0", "b")).isEqualTo(config.getProcess("s0"));
    assertThatThrownBy(() -> config.getOwnProcess("pages-x7", "d"))
        .hasMessage("--zone: expected one of [a, b, c] as the zone of pages-x7, found \"d\"");
    assertThatThrownBy(() -> config.getOwnProcess("s0", "a"))
        .hasMessage("--zone is \"a\", but the cluster file lists s0 in the zone b");
  }

  private static Optional<String> findMajorityZone(String text) {
    ClusterConfig config = parseConfig(text);
    return config.zones().findMajorityZone(config.store(), 0);
  }

  private static ClusterConfig parseConfig(String text) {
    return ClusterFile.parse(text).getConfig();
  }
}
