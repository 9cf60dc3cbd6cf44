package dev.pulsecache.spring;

import static dev.pulsecache.spring.Requests.getBody;
import static dev.pulsecache.spring.Requests.readUncached;
import static dev.pulsecache.spring.Requests.waitForHit;
import static dev.pulsecache.spring.TestServices.back;
import static java.lang.constant.ConstantDescs.CD_int;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Suppliers;
import com.google.common.collect.HashBiMap;
import com.google.common.collect.HashMultimap;
import com.google.common.collect.ImmutableMap;
import com.google.common.collect.Maps;
import com.google.common.collect.Multimap;
import dev.pulsecache.store.StoreCluster;
import java.lang.classfile.ClassFile;
import java.lang.constant.ClassDesc;
import java.lang.constant.MethodTypeDesc;
import java.lang.invoke.MethodHandles;
import java.lang.ref.Reference;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Hashtable;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.Vector;
import java.util.WeakHashMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.IntUnaryOperator;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.antlr.v4.runtime.misc.OrderedHashSet;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.springframework.beans.DirectFieldAccessor;
import org.springframework.core.env.StandardEnvironment;
import org.springframework.web.bind.annotation.GetMapping;
import org.springframework.web.bind.annotation.PathVariable;
import org.springframework.web.bind.annotation.RestController;
import org.yaml.snakeyaml.DumperOptions;

/** The content of a shared field may be locked, or may change and change back, during a run. */
@ExtendWith(TestServices.Extension.class)
class SharedContentTest {
  @SuppressWarnings("serial") // It is never serialized.
  static class Discounts extends ConcurrentHashMap<Integer, Integer> {
    /** Has the name of a method that changes a collection. */
    int removeTax(int cents) {
      return cents - size();
    }
  }

  interface Setting {
    default int setValue(int value) {
      return Math.min(value, 10);
    }

    default int set(String text) {
      return text.length();
    }
  }

  @SuppressWarnings("serial") // It is never serialized.
  static class Limit extends AtomicInteger implements Setting {}

  static class Rule {
    int percent = 10;

    int compute(int cents) {
      return cents * percent / 100;
    }
  }

  static class Tax extends Rule implements IntUnaryOperator {
    @Override
    public int applyAsInt(int cents) {
      return compute(cents);
    }
  }

  @RestController
  static class ContentController {
    private final Supplier<AtomicBoolean> reloadsInNextRun =
        Unobserved.hideState(new AtomicBoolean());
    private final Map<Integer, Integer> map = new ConcurrentHashMap<>();
    private final Map<Integer, Integer> memoizedValues = new ConcurrentHashMap<>();
    private final List<Integer> list = Collections.synchronizedList(new ArrayList<>(List.of(10)));
    private final AtomicLong atomic = new AtomicLong(10);
    private final SharedStateTest.Holder holder = new SharedStateTest.Holder();
    private final Map<Integer, Integer> nullableValues = new HashMap<>();
    private final long[] array = {10};
    private final Tax tax = new Tax();
    private final Limit limit = new Limit();
    private final Discounts discounts = new Discounts();
    private final Set<Integer> blockedIds = ConcurrentHashMap.newKeySet();
    private final Multimap<Integer, Integer> multimap = HashMultimap.create();
    private final Map<Integer, Integer> sortedMap = new TreeMap<>(Map.of(1, 10));
    private final DumperOptions options = new DumperOptions();
    private final Map<Integer, Boolean> flags = new ConcurrentHashMap<>(Map.of(1, false));
    private final AtomicBoolean isHealthy = new AtomicBoolean(true);
    private final AtomicReference<String> lastError = new AtomicReference<>();
    private final StandardEnvironment environment = new StandardEnvironment();
    private final List<Map.Entry<Integer, Integer>> entries =
        new ArrayList<>(IntStream.range(0, 12_000).mapToObj(id -> Map.entry(id, id)).toList());
    private final Supplier<Map<Integer, Integer>> largeTable =
        Suppliers.memoize(() -> ImmutableMap.copyOf(entries));

    ContentController() {
      fillMap();
      holder.value = 10;
    }

    private void fillMap() {
      IntStream.range(0, 100).forEach(id -> map.put(id, 10));
    }

    void scheduleReload() {
      reloadsInNextRun.get().set(true);
    }

    /** Returns 0 if it overlaps a reload, and otherwise 10. */
    @PulseCacheable
    @GetMapping("/content/{kind}")
    long readDiscount(@PathVariable String kind) {
      if (!reloadsInNextRun.get().getAndSet(false)) {
        return memoizedValues.computeIfAbsent(1, _ -> 10);
      }
      long discount;
      switch (kind) {
        case "map" -> {
          map.clear();
          discount = map.getOrDefault(1, 0);
          fillMap();
        }
        case "list" -> {
          List<Integer> alias = list;
          alias.removeFirst();
          discount = alias.isEmpty() ? 0 : alias.getFirst();
          alias.add(10);
        }
        case "atomic" -> {
          AtomicLong alias = atomic;
          alias.set(0);
          discount = alias.getAndSet(10);
        }
        case "holder" -> {
          SharedStateTest.Holder alias = holder;
          alias.value = 0;
          discount = alias.value;
          alias.value = 10;
        }
        case "compare-and-set" -> {
          atomic.compareAndSet(10, 0);
          discount = atomic.get();
          atomic.compareAndSet(0, 10);
        }
        case "put" -> {
          map.put(1, 0);
          discount = map.put(1, 10);
        }
        case "remove" -> {
          flags.remove(1);
          discount = flags.isEmpty() ? 0 : 10;
          flags.putIfAbsent(1, false);
        }
        case "null-value" -> {
          nullableValues.put(1, null);
          discount = nullableValues.isEmpty() ? 10 : 0;
          nullableValues.remove(1);
        }
        case "exchange" -> {
          atomic.compareAndExchange(10, 0);
          discount = atomic.compareAndExchange(0, 10);
        }
        case "fill" -> {
          Arrays.fill(array, 0);
          discount = array[0];
          Arrays.fill(array, 0, 1, 10);
        }
        case "view" -> {
          flags.keySet().removeIf(id -> id == 1);
          discount = flags.isEmpty() ? 0 : 10;
          flags.putIfAbsent(1, false);
        }
        case "multimap-view" -> {
          multimap.get(1).add(1);
          discount = multimap.isEmpty() ? 10 : 0;
          multimap.get(1).clear();
        }
        case "subclass" -> {
          discounts.put(1, 0);
          discount = discounts.remove(1);
        }
        case "bound-reference" -> {
          blockedIds.add(1);
          discount = blockedIds.isEmpty() ? 10 : 0;
          List.of(1).forEach(blockedIds::remove);
        }
        case "unbound-reference" -> {
          discounts.putIfAbsent(1, 0);
          discount = discounts.get(1);
          List.of(discounts).forEach(Discounts::clear);
        }
        case "atomic-reference" -> {
          LongConsumer setter = atomic::set;
          setter.accept(0);
          discount = atomic.get();
          setter.accept(10);
        }
        case "entry" -> {
          Map.Entry<Integer, Integer> entry = sortedMap.entrySet().iterator().next();
          entry.setValue(0);
          discount = sortedMap.get(1);
          entry.setValue(10);
        }
        case "library-object" -> {
          options.setCanonical(true);
          discount = options.isCanonical() ? 0 : 10;
          options.setCanonical(false);
        }
        case "library-method" -> {
          Collections.replaceAll(list, 10, 0);
          discount = list.getFirst();
          Collections.replaceAll(list, 0, 10);
        }
        default -> {
          array[0] = 0;
          discount = array[0];
          array[0] = 10;
        }
      }
      return discount;
    }

    @PulseCacheable
    @GetMapping("/content/safe/{kind}")
    long readSafeContent(@PathVariable String kind) {
      switch (kind) {
        case "set" -> {
          isHealthy.set(true);
          lastError.set(null);
          atomic.set(10);
        }
        case "put" -> map.put(1, 10);
        case "remove" -> {
          map.remove(-1);
          list.removeIf(value -> value < 0);
        }
        case "view" -> map.values().removeIf(value -> value < 0);
        case "subclass" -> discounts.remove(discounts.removeTax(1));
        case "reference" -> Map.of(1, 10).forEach(map::put);
        case "inherited" -> limit.set(tax.applyAsInt(0));
        case "large-constant" -> {
          return largeTable.get().get(10);
        }
        case "entries" -> {
          return entries.get(10).getValue();
        }
        default ->
            IntStream.range(0, 1100)
                .forEach(id -> environment.resolvePlaceholders("${user.dir}/" + id));
      }
      return atomic.getAndSet(10);
    }

    @PulseCacheable
    @GetMapping("/content/settings/{count}")
    long countUnsetProperties(@PathVariable int count) {
      return IntStream.range(0, count)
          .filter(id -> environment.getProperty(count + "." + id) == null)
          .count();
    }
  }

  /** Returns the response that follows a run with a reload. */
  static String readAfterReload(String kind) {
    waitForHit(back, "/content/unchanged");
    back.getBean(ContentController.class).scheduleReload();
    getBody(back, "/content/" + kind);
    return getBody(back, "/content/" + kind);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "map",
        "list",
        "atomic",
        "holder",
        "compare-and-set",
        "put",
        "remove",
        "null-value",
        "exchange",
        "fill",
        "view",
        "multimap-view",
        "subclass",
        "bound-reference",
        "unbound-reference",
        "atomic-reference"
      })
  void doesNotCacheRunThatSawUndoneChange(String kind) {
    assertThat(readAfterReload(kind)).isEqualTo("10");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "set",
        "put",
        "remove",
        "view",
        "subclass",
        "reference",
        "inherited",
        "large-constant",
        "entries",
        "placeholders"
      })
  void cachesRunThatChangesNothing(String kind) {
    assertThat(waitForHit(back, "/content/safe/" + kind)).isEqualTo("10");
  }

  @Test
  void noticesAdditionThatIteratorHasUndone() {
    for (Collection<Integer> collection :
        List.<Collection<Integer>>of(
            new ArrayList<>(),
            new ArrayList<Integer>().subList(0, 0),
            new ArrayDeque<>(),
            new LinkedHashSet<>(),
            new TreeSet<>(),
            Collections.synchronizedSet(new HashSet<>()),
            Collections.newSetFromMap(new ConcurrentHashMap<>()),
            ConcurrentHashMap.newKeySet(),
            new ConcurrentSkipListSet<>(),
            new ConcurrentLinkedQueue<>())) {
      var snapshot = new StateSnapshot(collection, StateReader.APPLICATION);

      collection.add(1);
      Iterator<Integer> iterator = collection.iterator();
      iterator.next();
      iterator.remove();

      assertThat(snapshot.matches(collection)).as("%s", collection.getClass()).isFalse();
    }
  }

  @Test
  void callsDefaultMethodsOfAtomicSubclass() {
    assertThat(new Limit().setValue(500)).isEqualTo(10);
    assertThat(new Limit().set("text")).isEqualTo(4);
  }

  @Test
  void runAboveSettingLimitDoesNotAffectOthers() {
    assertThat(readUncached("shared_state", back, "/content/settings/1100")).isEqualTo("1100");

    assertThat(waitForHit(back, "/content/settings/1")).isEqualTo("1");
  }

  @Test
  void comparesMutableElementOfLargeImmutableList() {
    var cell = new AtomicLong();
    List<Object> elements = new ArrayList<>(Collections.nCopies(1000, "text"));
    elements.add(cell);
    List<Object> list = List.copyOf(elements);
    for (int index = 0; index < 2; index++) {
      var snapshot = new StateSnapshot(list, StateReader.APPLICATION);
      assertThat(snapshot.matches(list)).isTrue();

      cell.incrementAndGet();

      assertThat(snapshot.matches(list)).isFalse();
    }
  }

  @Test
  void comparesWeakMapWithoutModifyingIt() {
    Map<String, Integer> map = new WeakHashMap<>(Map.of("stale", 0));
    var staleEntry = (Reference<?>) map.entrySet().iterator().next();
    map.put("Aa", 0);
    map.put("BB", 0); // Precedes the other in their bucket.
    staleEntry.enqueue();

    var snapshot = new StateSnapshot(map, StateReader.LIBRARIES);

    assertThat(snapshot.matches(map)).isTrue();
    assertThat(new DirectFieldAccessor(map).getPropertyValue("size")).isEqualTo(3);
    assertThat(map).hasSize(2);
    snapshot = new StateSnapshot(map, StateReader.LIBRARIES);
    Maps.filterKeys(map, "Aa"::equals).put("Aa", 1); // Leaves the version of the map unchanged.
    assertThat(snapshot.matches(map)).isFalse();
  }

  @Test
  void doesNotCallOverridesOfLibraryCollection() {
    var set = new OrderedHashSet<String>();

    assertThat(new StateSnapshot(set, StateReader.LIBRARIES).isPartial()).isTrue();
  }

  @Test
  void countsCellsOfAtomicArrayAgainstLimit() {
    var cells = new AtomicLongArray(StateSnapshot.MAX_MUTABLE_PART_COUNT + 1);

    assertThat(new StateSnapshot(cells, StateReader.LIBRARIES).isComplete()).isFalse();
  }

  @Test
  @SuppressWarnings("JdkObsolete") // Applications use these classes.
  void takesSnapshotWhileAnotherThreadHoldsMonitor() {
    for (Object content :
        List.of(
            Collections.synchronizedMap(new HashMap<>(Map.of(1, 1))),
            Collections.synchronizedList(new ArrayList<>(List.of(1))),
            Maps.synchronizedBiMap(HashBiMap.create(Map.of(1, 1))),
            new Hashtable<>(Map.of(1, 1)),
            new Properties(),
            new StringBuffer(),
            new Vector<>(List.of(1)))) {
      synchronized (content) {
        assertThat(
                CompletableFuture.supplyAsync(
                    () -> new StateSnapshot(List.of(content), StateReader.LIBRARIES)))
            .succeedsWithin(StoreCluster.TIMEOUT);
      }
    }
  }

  @Test
  void runsClassWithoutClassConstants() throws ReflectiveOperationException {
    var type = ClassDesc.of(getClass().getPackageName(), "LegacyCounter");
    byte[] bytes =
        ClassFile.of()
            .build(
                type,
                builder ->
                    builder
                        .withVersion(ClassFile.JAVA_4_VERSION, 0)
                        .withField("count", CD_int, ClassFile.ACC_STATIC)
                        .withMethodBody(
                            "getCount",
                            MethodTypeDesc.of(CD_int),
                            ClassFile.ACC_STATIC,
                            code -> code.getstatic(type, "count", CD_int).ireturn()));

    assertThat(MethodHandles.lookup().defineClass(bytes).getDeclaredMethod("getCount").invoke(null))
        .isEqualTo(0);
  }
}
