package dev.pulsecache.spring.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.CookieManager;
import java.net.URI;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.springframework.http.HttpHeaders;

class CookieJarTest {
  @ParameterizedTest
  @CsvSource({"OMIT, own=1", "PREPEND, kept=2; own=1", "APPEND, own=1; kept=2"})
  void mergesLikeTheReplacedClient(CookieJar.MergeRule rule, String expected) throws IOException {
    URI uri = URI.create("http://accounts/session");
    var jar = new CookieJar(new CookieManager(), rule);
    jar.storeCookies(uri, List.of("kept=2"));
    var headers = new HttpHeaders();
    assertThat(jar.addCookies(uri, headers).get(HttpHeaders.COOKIE)).containsExactly("kept=2");

    headers.add(HttpHeaders.COOKIE, "own=1");

    assertThat(jar.addCookies(uri, headers).get(HttpHeaders.COOKIE)).containsExactly(expected);
  }
}
