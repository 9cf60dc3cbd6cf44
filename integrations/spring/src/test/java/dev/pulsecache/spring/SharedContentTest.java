package dev.pulsecache.spring;

import static dev.pulsecache.spring.Requests.getBody;
import static dev.pulsecache.spring.Requests.waitForHit;
import static dev.pulsecache.spring.TestServices.back;
import static java.lang.constant.ConstantDescs.CD_int;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.HashBiMap;
import com.google.common.collect.Maps;
import dev.pulsecache.store.StoreCluster;
import java.lang.classfile.ClassFile;
import java.lang.constant.ClassDesc;
import java.lang.constant.MethodTypeDesc;
import java.lang.invoke.MethodHandles;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.Hashtable;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.Vector;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.springframework.web.bind.annotation.GetMapping;
import org.springframework.web.bind.annotation.PathVariable;
import org.springframework.web.bind.annotation.RestController;

/** The content of a shared field may be locked, or may change and change back, during a run. */
@ExtendWith(TestServices.Extension.class)
class SharedContentTest {
  @RestController
  static class ContentController {
    private final Supplier<AtomicBoolean> reloadsInNextRun =
        Unobserved.hideState(new AtomicBoolean());
    private final Map<Integer, Integer> map = new ConcurrentHashMap<>();
    private final Map<Integer, Integer> memoizedValues = new ConcurrentHashMap<>();
    private final List<Integer> list = Collections.synchronizedList(new ArrayList<>(List.of(10)));
    private final AtomicLong atomic = new AtomicLong(10);
    private final SharedStateTest.Holder holder = new SharedStateTest.Holder();
    private final int[] array = {10};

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
        default -> {
          array[0] = 0;
          discount = array[0];
          array[0] = 10;
        }
      }
      return discount;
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
  @ValueSource(strings = {"map", "list", "atomic", "holder"})
  void doesNotCacheRunThatSawUndoneChange(String kind) {
    assertThat(readAfterReload(kind)).isEqualTo("10");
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
        assertThat(CompletableFuture.supplyAsync(() -> new StateSnapshot(List.of(content))))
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
