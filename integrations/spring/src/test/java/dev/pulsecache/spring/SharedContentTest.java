package dev.pulsecache.spring;

import static dev.pulsecache.spring.Requests.getBody;
import static dev.pulsecache.spring.Requests.getCacheStatus;
import static dev.pulsecache.spring.Requests.readUncached;
import static dev.pulsecache.spring.Requests.sendGet;
import static dev.pulsecache.spring.Requests.waitForHit;
import static dev.pulsecache.spring.TestServices.back;
import static java.lang.constant.ConstantDescs.CD_int;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.Multimap;
import dev.pulsecache.api.PulseConstant;
import java.lang.classfile.ClassFile;
import java.lang.constant.ClassDesc;
import java.lang.constant.MethodTypeDesc;
import java.lang.invoke.MethodHandles;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongConsumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.springframework.core.env.StandardEnvironment;
import org.springframework.web.bind.annotation.GetMapping;
import org.springframework.web.bind.annotation.PathVariable;
import org.springframework.web.bind.annotation.RestController;
import org.yaml.snakeyaml.DumperOptions;

/**
 * The content of a shared field may change and change back during a run, so no such run is saved.
 */
@ExtendWith(TestServices.Extension.class)
class SharedContentTest {
  @SuppressWarnings("serial") // It is never serialized.
  static class Discounts extends ConcurrentHashMap<Integer, Integer> {}

  @RestController
  static class ContentController {
    @PulseConstant private final AtomicBoolean reloadsInNextRun = new AtomicBoolean();
    private final Map<Integer, Integer> map = new ConcurrentHashMap<>();
    private final List<Integer> list = Collections.synchronizedList(new ArrayList<>(List.of(10)));
    private final AtomicLong atomic = new AtomicLong(10);
    private final SharedStateTest.Holder holder = new SharedStateTest.Holder();
    private final Map<Integer, Integer> nullableValues = new HashMap<>();
    private final long[] array = {10};
    private final Discounts discounts = new Discounts();
    private final Set<Integer> blockedIds = ConcurrentHashMap.newKeySet();
    private final Multimap<Integer, Integer> multimap = HashMultimap.create();
    private final Map<Integer, Integer> sortedMap = new TreeMap<>(Map.of(1, 10));
    private final DumperOptions options = new DumperOptions();
    private final Map<Integer, Boolean> flags = new ConcurrentHashMap<>(Map.of(1, false));
    private final StandardEnvironment environment = new StandardEnvironment();

    ContentController() {
      fillMap();
      holder.value = 10;
    }

    private void fillMap() {
      IntStream.range(0, 100).forEach(id -> map.put(id, 10));
    }

    void scheduleReload() {
      reloadsInNextRun.set(true);
    }

    /** Returns 0 if it overlaps a reload, and otherwise 10. */
    @PulseCacheable
    @GetMapping("/content/{kind}")
    long readDiscount(@PathVariable String kind) {
      if (!reloadsInNextRun.getAndSet(false)) {
        return 10;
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
    @GetMapping("/content/placeholders")
    long resolvePlaceholders() {
      return IntStream.range(0, 1100)
          .mapToObj(id -> environment.resolvePlaceholders("${user.dir}/" + id))
          .count();
    }

    @PulseCacheable
    @GetMapping("/content/settings/{count}")
    long countUnsetProperties(@PathVariable int count) {
      return IntStream.range(0, count)
          .filter(id -> environment.getProperty(count + "." + id) == null)
          .count();
    }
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
        "atomic-reference",
        "array",
        "entry",
        "library-object",
        "library-method"
      })
  void doesNotCacheRunThatSawUndoneChange(String kind) {
    waitForHit(back, "/content/unchanged");
    back.getBean(ContentController.class).scheduleReload();

    assertThat(getCacheStatus(sendGet(back, "/content/" + kind))).endsWith("detail=shared_state");
    assertThat(getBody(back, "/content/" + kind)).isEqualTo("10");
  }

  @Test
  void countsPlaceholderWithVaryingTextAsOneSetting() {
    assertThat(waitForHit(back, "/content/placeholders")).isEqualTo("1100");
  }

  @Test
  void runAboveSettingLimitDoesNotAffectOthers() {
    assertThat(readUncached("shared_state", back, "/content/settings/1100")).isEqualTo("1100");

    assertThat(waitForHit(back, "/content/settings/1")).isEqualTo("1");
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
