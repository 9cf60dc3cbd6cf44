package dev.pulsecache.spring;

import static dev.pulsecache.spring.Requests.readUncached;
import static dev.pulsecache.spring.Requests.waitForHit;
import static dev.pulsecache.spring.TestServices.back;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ArrayTable;
import com.google.common.collect.Collections2;
import com.google.common.collect.HashBasedTable;
import com.google.common.collect.ImmutableTable;
import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import com.google.common.collect.Multimap;
import com.google.common.collect.Multimaps;
import com.google.common.collect.Table;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.springframework.web.bind.annotation.GetMapping;
import org.springframework.web.bind.annotation.PathVariable;
import org.springframework.web.bind.annotation.RestController;

/** A shared view changes with its source, even if its own class is immutable. */
@ExtendWith(TestServices.Extension.class)
class CollectionViewTest {
  @RestController
  static class ViewController {
    private volatile Object view;

    void setView(Object view) {
      this.view = view;
    }

    @PulseCacheable
    @GetMapping("/collection-view/{kind}")
    String formatView(@PathVariable String kind) {
      return view.toString();
    }
  }

  private final List<Integer> list = new ArrayList<>();
  private final Map<Integer, Integer> map = new ConcurrentHashMap<>();
  private final Multimap<Integer, Integer> multimap = ArrayListMultimap.create();
  private final Table<Integer, Integer, Integer> table = HashBasedTable.create();

  private Object createView(String kind) {
    return switch (kind) {
      case "list" -> Lists.transform(list, Optional::of);
      case "collection" -> Collections2.transform(list, Optional::of);
      case "partition" -> Lists.partition(list, 2);
      case "values" -> Maps.transformValues(map, Optional::of);
      case "function" -> Maps.asMap(map.keySet(), key -> List.of(key, list.size()));
      case "entries" -> map.entrySet();
      case "multimap" -> multimap.asMap();
      case "multimap-entries" -> multimap.entries();
      case "multimap-values" -> Multimaps.transformValues(multimap, Optional::of).asMap();
      case "unmodifiable" -> Multimaps.unmodifiableMultimap(multimap).asMap();
      case "immutable-table" ->
          ImmutableTable.builder().put(1, 1, list).put(1, 2, 0).buildOrThrow();
      case "map-as-multimap" -> Multimaps.forMap(table.row(1));
      case "filtered" -> Multimaps.filterKeys(multimap, _ -> true);
      case "synchronized" -> Multimaps.synchronizedMultimap(multimap).asMap();
      case "array-rows" -> {
        Table<Integer, Integer, Object> grid = ArrayTable.create(List.of(1), List.of(1));
        grid.put(1, 1, list);
        yield grid.rowMap().values();
      }
      case "product" -> Lists.cartesianProduct(List.of(list), List.of(map));
      case "rows" -> table.rowMap();
      case "columns" -> table.columnMap();
      default -> table.cellSet();
    };
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "list",
        "collection",
        "partition",
        "values",
        "function",
        "entries",
        "multimap",
        "multimap-entries",
        "multimap-values",
        "unmodifiable",
        "immutable-table",
        "map-as-multimap",
        "filtered",
        "synchronized",
        "array-rows",
        "product",
        "rows",
        "columns",
        "cells"
      })
  void doesNotCacheViewOfMutableSource(String kind) {
    Object view = createView(kind);
    back.getBean(ViewController.class).setView(view);
    for (int value = 1; value <= 2; value++) {
      list.add(value);
      map.put(1, value);
      multimap.put(1, value);
      table.put(1, 1, value);

      assertThat(readUncached("shared_state", back, "/collection-view/" + kind))
          .isEqualTo(view.toString());
    }
  }

  @Test
  void cachesLargeListOnlyIfEveryElementIsImmutable() {
    List<Object> elements = new ArrayList<>(Collections.nCopies(1000, "text"));
    back.getBean(ViewController.class).setView(List.copyOf(elements));
    assertThat(waitForHit(back, "/collection-view/large")).isEqualTo(elements.toString());

    elements.add(list);
    back.getBean(ViewController.class).setView(List.copyOf(elements));

    for (int value = 1; value <= 2; value++) {
      list.add(value);
      assertThat(readUncached("shared_state", back, "/collection-view/large"))
          .isEqualTo(elements.toString());
    }
  }
}
