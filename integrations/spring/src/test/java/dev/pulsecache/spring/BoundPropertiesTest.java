package dev.pulsecache.spring;

import static dev.pulsecache.spring.Requests.getBody;
import static dev.pulsecache.spring.Requests.readUncached;
import static dev.pulsecache.spring.Requests.waitForHit;
import static dev.pulsecache.spring.TestServices.back;
import static dev.pulsecache.spring.TestServices.front;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.springframework.boot.context.properties.ConfigurationProperties;
import org.springframework.web.bind.annotation.GetMapping;
import org.springframework.web.bind.annotation.PathVariable;
import org.springframework.web.bind.annotation.RestController;

/** The collections that Spring binds are mutable, so each hit compares them. */
@ExtendWith(TestServices.Extension.class)
class BoundPropertiesTest {
  @ConfigurationProperties("test.catalog")
  public static class Catalog {
    private List<String> names = List.of();
    private final Map<String, Integer> limits = new HashMap<>();
    private final List<Shelf> shelves = new ArrayList<>();

    public List<String> getNames() {
      return names;
    }

    public void setNames(List<String> names) {
      this.names = names;
    }

    public Map<String, Integer> getLimits() {
      return limits;
    }

    public List<Shelf> getShelves() {
      return shelves;
    }
  }

  public static class Shelf {
    private String label;

    public String getLabel() {
      return label;
    }

    public void setLabel(String label) {
      this.label = label;
    }
  }

  @ConfigurationProperties("test.regions")
  record Regions(List<String> codes) {}

  @RestController
  static class CatalogController {
    private final Catalog catalog;
    private final Regions regions;

    CatalogController(Catalog catalog, Regions regions) {
      this.catalog = catalog;
      this.regions = regions;
    }

    @PulseCacheable(cacheAtCallers = true)
    @GetMapping("/bound/{kind}")
    String readProperty(@PathVariable String kind) {
      return switch (kind) {
        case "names" -> String.join("", catalog.getNames());
        case "limits" -> "limit " + catalog.getLimits().get("books");
        case "shelves" -> catalog.getShelves().getFirst().getLabel();
        default -> String.join("", regions.codes());
      };
    }
  }

  private static void assertHitsUntilChange(
      String kind, String initialValue, Runnable change, String changedValue) {
    String target = "/bound/" + kind;
    assertThat(waitForHit(back, target)).isEqualTo(initialValue);
    for (int index = 0; index < 3; index++) {
      assertThat(getBody(front, "/relay?path=" + target)).isEqualTo(initialValue);
    }

    change.run();

    assertThat(getBody(front, "/relay?path=" + target)).isEqualTo(changedValue);
    assertThat(getBody(back, target)).isEqualTo(changedValue);
    assertThat(waitForHit(back, target)).isEqualTo(changedValue);
  }

  @Test
  void hitsUntilListChanges() {
    Catalog catalog = back.getBean(Catalog.class);
    assertHitsUntilChange("names", "ab", () -> catalog.getNames().set(0, "c"), "cb");

    catalog.setNames(new ArrayList<>(List.of("unbound")));

    assertThat(readUncached("shared_state", back, "/bound/names")).isEqualTo("unbound");
  }

  @Test
  void hitsUntilMapChanges() {
    Map<String, Integer> limits = back.getBean(Catalog.class).getLimits();
    assertHitsUntilChange("limits", "limit 1", () -> limits.put("books", 2), "limit 2");
  }

  @Test
  void hitsUntilNestedObjectChanges() {
    Shelf shelf = back.getBean(Catalog.class).getShelves().getFirst();
    assertHitsUntilChange("shelves", "first", () -> shelf.setLabel("second"), "second");
  }

  @Test
  void hitsUntilListOfRecordChanges() {
    List<String> codes = back.getBean(Regions.class).codes();
    assertHitsUntilChange("regions", "euus", codes::removeLast, "eu");
  }
}
