package dev.pulsecache.spring;

import static dev.pulsecache.spring.Requests.readUncached;
import static dev.pulsecache.spring.Requests.waitForHit;
import static dev.pulsecache.spring.TestServices.back;
import static org.assertj.core.api.Assertions.assertThat;

import dev.pulsecache.api.PulseConstant;
import jakarta.persistence.Entity;
import jakarta.persistence.EntityListeners;
import jakarta.persistence.EntityManager;
import jakarta.persistence.EntityManagerFactory;
import jakarta.persistence.Id;
import jakarta.persistence.PostLoad;
import jakarta.persistence.Table;
import jakarta.persistence.Transient;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.atomic.LongAdder;
import org.aopalliance.intercept.MethodInterceptor;
import org.hibernate.collection.spi.PersistentBag;
import org.hibernate.engine.spi.SessionImplementor;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.springframework.aop.framework.ProxyFactory;
import org.springframework.beans.factory.annotation.Autowired;
import org.springframework.context.annotation.Bean;
import org.springframework.data.domain.Page;
import org.springframework.data.domain.PageImpl;
import org.springframework.web.bind.annotation.GetMapping;
import org.springframework.web.bind.annotation.PathVariable;
import org.springframework.web.bind.annotation.RestController;
import org.yaml.snakeyaml.DumperOptions;
import reactor.core.publisher.Flux;
import reactor.core.publisher.Mono;
import reactor.core.publisher.Sinks;
import tools.jackson.core.JsonGenerator;
import tools.jackson.databind.SerializationContext;
import tools.jackson.databind.ValueSerializer;
import tools.jackson.databind.annotation.JsonSerialize;

/** A framework's object may hold the application's data, or a callback that reads it. */
@ExtendWith(TestServices.Extension.class)
class FrameworkHolderTest {
  @SuppressWarnings("serial") // It is never serialized.
  static class Rate extends AtomicReference<Integer> {}

  static class RateSerializer extends ValueSerializer<Integer> {
    @Autowired private Rate rate;

    @Override
    public void serialize(Integer cents, JsonGenerator output, SerializationContext context) {
      output.writeNumber(cents * rate.get());
    }
  }

  record Price(@JsonSerialize(using = RateSerializer.class) Integer cents) {}

  /** {@link TestServices} declares this class, because a method's declaration covers no lambda. */
  static class CountingSources {
    static Mono<Integer> createSource(LongAdder callCount) {
      return Mono.fromSupplier(
          () -> {
            callCount.increment();
            return 1;
          });
    }
  }

  static class RateListener {
    @Autowired private Rate rate;

    @PostLoad
    void setRate(RatedCity city) {
      city.rate = rate.get();
    }
  }

  @Entity(name = "RatedCity")
  @Table(name = "city")
  @EntityListeners(RateListener.class)
  public static class RatedCity {
    @Id int id;
    @Transient int rate;
  }

  interface RateSource {
    int getRate();
  }

  /** The superclass stands for a base controller of a library. */
  @RestController
  static class InheritingController extends DumperOptions {
    @PulseCacheable
    @GetMapping("/holder/superclass")
    Map<String, Integer> readInheritedState() {
      return Map.of("cents", getWidth());
    }
  }

  @RestController
  static class HolderController {
    private final Mono<Integer> cachedMono =
        Mono.fromSupplier(() -> 1).cache(Duration.ofHours(1)).map(cents -> cents);
    private final Flux<Integer> cachedFlux = Flux.range(1, 2).cache();
    private final Sinks.Many<Integer> sink = Sinks.many().replay().latestOrDefault(1);
    private final Page<AtomicInteger> page = new PageImpl<>(List.of(new AtomicInteger()));
    private final Sinks.Empty<Integer> signal = Sinks.empty();
    private final List<Integer> bag;
    @Autowired private Rate rate;
    @Autowired private RateSource advisedSource;
    @PulseConstant @Autowired private Mono<Integer> countingSource;
    @Autowired private EntityManager entities;

    HolderController(EntityManagerFactory factory) {
      try (EntityManager manager = factory.createEntityManager()) {
        bag =
            new PersistentBag<>(
                manager.unwrap(SessionImplementor.class), new ArrayList<>(List.of(0)));
      }
    }

    @Bean
    static LongAdder createCallCount() {
      return new LongAdder();
    }

    @Bean
    static Mono<Integer> createCountingSource(LongAdder callCount) {
      return CountingSources.createSource(callCount);
    }

    @Bean
    static RateSource createAdvisedSource(Rate rate) {
      return ProxyFactory.getProxy(
          RateSource.class,
          (MethodInterceptor)
              call -> call.getMethod().getName().equals("getRate") ? rate.get() : null);
    }

    void setValue(String kind, int value) {
      switch (kind) {
        case "page" -> page.getContent().getFirst().set(value);
        case "bag" -> bag.set(0, value);
        case "superclass" -> back.getBean(InheritingController.class).setWidth(value);
        default -> rate.set(value);
      }
    }

    @PulseCacheable
    @GetMapping("/holder/serializer")
    Price readBySerializer() {
      return new Price(1);
    }

    @PulseCacheable
    @GetMapping("/holder/listener")
    Map<String, Integer> readByListener() {
      return Map.of("cents", entities.find(RatedCity.class, 1).rate);
    }

    @PulseCacheable
    @GetMapping("/holder/{kind}")
    Map<String, Integer> readHolder(@PathVariable String kind) {
      int cents =
          switch (kind) {
            case "advice" -> advisedSource.getRate();
            case "page" -> page.getContent().getFirst().get();
            case "bag" -> bag.get(0);
            case "counted" -> countingSource.block();
            case "own-serializer" -> {
              var serializer = new RateSerializer();
              serializer.rate = new Rate();
              yield 1;
            }
            case "mono" -> cachedMono.block();
            case "flux" -> cachedFlux.blockFirst();
            case "signal" -> signal.asMono().thenReturn(2).or(Mono.just(1)).block();
            case "sink" -> sink.asFlux().blockFirst();
            case "own-cached-mono" -> Mono.fromSupplier(() -> 1).cache().block();
            default -> Mono.fromSupplier(() -> 1).block();
          };
      return Map.of("cents", cents);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"serializer", "listener", "advice", "superclass", "page", "bag"})
  void doesNotCacheMutableState(String kind) {
    for (int value = 1; value <= 2; value++) {
      back.getBean(HolderController.class).setValue(kind, value);

      assertThat(readUncached("shared_state", back, "/holder/" + kind))
          .isEqualTo("{\"cents\":" + value + "}");
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"mono", "flux", "sink", "signal"})
  void doesNotCacheValueOfSharedPublisher(String kind) {
    assertThat(readUncached("shared_state", back, "/holder/" + kind)).isEqualTo("{\"cents\":1}");
  }

  @Test
  void doesNotCacheUnlistedOperatorOfOwnPublisher() {
    assertThat(readUncached("unlisted_call", back, "/holder/own-cached-mono"))
        .isEqualTo("{\"cents\":1}");
  }

  @ParameterizedTest
  @ValueSource(strings = {"own-mono", "counted"})
  void cachesSafeResult(String kind) {
    assertThat(waitForHit(back, "/holder/" + kind)).isEqualTo("{\"cents\":1}");
  }

  @Test
  void cachesRunThatConfiguresItsOwnSerializer() {
    waitForHit(back, "/holder/own-mono");

    assertThat(Requests.getCacheStatus(Requests.sendGet(back, "/holder/own-serializer")))
        .doesNotContain("shared_state");
  }
}
