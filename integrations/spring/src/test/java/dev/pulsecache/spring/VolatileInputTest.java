package dev.pulsecache.spring;

import static dev.pulsecache.spring.Requests.getBody;
import static dev.pulsecache.spring.Requests.getCacheStatus;
import static dev.pulsecache.spring.Requests.isHit;
import static dev.pulsecache.spring.Requests.sendGet;
import static dev.pulsecache.spring.Requests.waitForHit;
import static dev.pulsecache.spring.TestServices.back;
import static dev.pulsecache.spring.TestServices.front;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.NoSuchAlgorithmException;
import java.security.SecureRandom;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.Date;
import java.util.GregorianCalendar;
import java.util.Locale;
import java.util.UUID;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import javax.crypto.KeyGenerator;
import javax.crypto.SecretKey;
import javax.crypto.spec.SecretKeySpec;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.springframework.beans.factory.annotation.Autowired;
import org.springframework.context.annotation.Lazy;
import org.springframework.core.io.FileSystemResource;
import org.springframework.core.io.UrlResource;
import org.springframework.core.io.support.PathMatchingResourcePatternResolver;
import org.springframework.core.io.support.PropertiesLoaderUtils;
import org.springframework.http.ResponseEntity;
import org.springframework.security.crypto.keygen.KeyGenerators;
import org.springframework.security.oauth2.jwt.JwtClaimsSet;
import org.springframework.security.oauth2.jwt.JwtDecoder;
import org.springframework.security.oauth2.jwt.JwtEncoderParameters;
import org.springframework.security.oauth2.jwt.NimbusJwtDecoder;
import org.springframework.security.oauth2.jwt.NimbusJwtEncoder;
import org.springframework.web.bind.annotation.GetMapping;
import org.springframework.web.bind.annotation.PathVariable;
import org.springframework.web.bind.annotation.RestController;
import reactor.core.scheduler.Schedulers;

/** A result that depends on the clock, a random number or a file is cached only with an expiry. */
@ExtendWith(TestServices.Extension.class)
class VolatileInputTest {
  @RestController
  static class VolatileController {
    private static final SecretKey KEY = new SecretKeySpec(new byte[32], "HmacSHA256");
    private static final JwtDecoder DECODER = NimbusJwtDecoder.withSecretKey(KEY).build();
    private static final String TOKEN =
        NimbusJwtEncoder.withSecretKey(KEY)
            .build()
            .encode(
                JwtEncoderParameters.from(
                    JwtClaimsSet.builder()
                        .subject("ada")
                        .expiresAt(Instant.parse("2100-01-01T00:00:00Z"))
                        .build()))
            .getTokenValue();

    @Lazy @Autowired private VolatileController self;
    private final LongSupplier clock = System::currentTimeMillis;
    private final RandomGenerator generator = RandomGenerator.getDefault();

    @PulseCacheable
    ResponseEntity<String> readWithLifetime(boolean readsClock) {
      PulseCache.expireAt(Instant.parse("2100-01-01T00:00:00Z"));
      return ResponseEntity.ok(readsClock ? Instant.now().toString() : "text");
    }

    @PulseCacheable(cacheAtCallers = true)
    @GetMapping("/volatile/header")
    ResponseEntity<String> createCode() {
      return ResponseEntity.ok()
          .header("Cache-Control", "max-age=3600")
          .body(UUID.randomUUID().toString());
    }

    @PulseCacheable
    @GetMapping("/volatile/nested-header")
    String createNestedCode() {
      return self.createCode().getBody();
    }

    @PulseCacheable
    @GetMapping("/volatile/nested-clock")
    String readNestedClock() {
      return self.readWithLifetime(true).getBody();
    }

    @PulseCacheable(cacheAtCallers = true)
    @GetMapping("/volatile/{kind}/{expires}")
    @SuppressWarnings("JavaUtilDate") // Applications use it.
    String readInput(@PathVariable String kind, @PathVariable boolean expires)
        throws IOException, NoSuchAlgorithmException {
      if (expires) {
        PulseCache.expireAt(Instant.parse("2100-01-01T00:00:00Z"));
      }
      Object input =
          switch (kind) {
            case "instant" -> Instant.now();
            case "local-date" -> LocalDate.now(ZoneOffset.UTC);
            case "date" -> new Date();
            case "millis" -> System.currentTimeMillis();
            case "scheduler" -> Schedulers.immediate().now(TimeUnit.MILLISECONDS);
            case "jwt" -> DECODER.decode(TOKEN).getSubject();
            case "calendar" -> new GregorianCalendar(Locale.UK).getTimeInMillis();
            case "gaussian" -> ThreadLocalRandom.current().nextGaussian();
            case "secret-key" -> KeyGenerator.getInstance("AES").generateKey().hashCode();
            case "seed" -> new SecureRandom().generateSeed(1)[0];
            case "uuid" -> UUID.randomUUID();
            case "random" -> Math.random();
            case "thread-local-random" -> ThreadLocalRandom.current().nextInt(10);
            case "resource" -> new FileSystemResource("pom.xml").getContentAsByteArray().length;
            case "properties" ->
                PropertiesLoaderUtils.loadProperties(
                    new FileSystemResource("src/test/resources/library-messages.properties"));
            case "listing" ->
                new PathMatchingResourcePatternResolver()
                    .getResources("file:src/test/resources/*.xml")
                    .length;
            case "method-reference" -> clock.getAsLong();
            case "generator" -> generator.nextLong();
            case "key-generator" -> KeyGenerators.string().generateKey();
            case "url" -> new UrlResource("file:pom.xml").getContentAsByteArray().length;
            case "beside-nested-lifetime" -> Instant.now() + self.readWithLifetime(false).getBody();
            default -> Files.readString(Path.of("pom.xml")).length();
          };
      return input.toString();
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"header", "nested-header", "relayed"})
  void responseHeaderPermitsNoInput(String kind) {
    waitForHit(front, "/relay?path=/volatile/uuid/true");
    assertThat(
            IntStream.range(0, 5)
                .mapToObj(
                    _ ->
                        kind.equals("relayed")
                            ? getBody(front, "/relay?path=/volatile/header")
                            : getBody(back, "/volatile/" + kind)))
        .doesNotHaveDuplicates();
  }

  @Test
  void lifetimeOfANestedMethodCoversItsOwnInputs() {
    assertThat(waitForHit(back, "/volatile/nested-clock")).isNotEmpty();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "instant",
        "local-date",
        "date",
        "millis",
        "scheduler",
        "jwt",
        "calendar",
        "gaussian",
        "secret-key",
        "seed",
        "uuid",
        "random",
        "thread-local-random",
        "resource",
        "properties",
        "listing",
        "method-reference",
        "generator",
        "key-generator",
        "url",
        "beside-nested-lifetime",
        "file"
      })
  void cachesResultOnlyWithExpiry(String kind) {
    String target = "/volatile/" + kind;
    assertThat(waitForHit(back, target + "/true")).isNotEmpty();
    assertThat(waitForHit(front, "/relay?path=" + target + "/true")).isNotEmpty();
    for (int index = 0; index < 3; index++) {
      assertThat(getCacheStatus(sendGet(back, target + "/false")))
          .matches(".*detail=(unlisted_call|shared_state)");
      assertThat(isHit(sendGet(front, "/relay?path=" + target + "/false"))).isFalse();
    }
  }
}
