package dev.pulsecache.spring;

import static dev.pulsecache.spring.Requests.getBody;
import static dev.pulsecache.spring.Requests.sendGet;
import static dev.pulsecache.spring.Requests.waitForHit;
import static dev.pulsecache.spring.Requests.waitForStatus;
import static dev.pulsecache.spring.TestServices.back;
import static org.assertj.core.api.Assertions.assertThat;

import jakarta.servlet.http.HttpServletRequest;
import jakarta.servlet.http.HttpServletResponse;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.UUID;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.springframework.beans.factory.annotation.Autowired;
import org.springframework.core.MethodParameter;
import org.springframework.http.HttpStatus;
import org.springframework.http.ResponseEntity;
import org.springframework.web.bind.annotation.GetMapping;
import org.springframework.web.bind.annotation.PathVariable;
import org.springframework.web.bind.annotation.ResponseStatus;
import org.springframework.web.bind.annotation.RestController;
import org.springframework.web.context.request.NativeWebRequest;
import org.springframework.web.method.support.HandlerMethodReturnValueHandler;
import org.springframework.web.method.support.HandlerMethodReturnValueHandlerComposite;
import org.springframework.web.method.support.ModelAndViewContainer;
import org.springframework.web.servlet.HandlerInterceptor;
import org.springframework.web.servlet.ModelAndView;
import org.springframework.web.servlet.config.annotation.InterceptorRegistry;
import org.springframework.web.servlet.config.annotation.WebMvcConfigurer;
import org.springframework.web.servlet.mvc.method.annotation.RequestMappingHandlerAdapter;
import org.springframework.web.servlet.mvc.method.annotation.RequestResponseBodyMethodProcessor;

/** A response is the same with and without the annotation. */
@ExtendWith(TestServices.Extension.class)
class RenderingTest {
  @RestController
  static class RenderingController implements WebMvcConfigurer {
    @Autowired private ResultController results;

    @Override
    public void addInterceptors(InterceptorRegistry registry) {
      registry
          .addInterceptor(
              new HandlerInterceptor() {
                @Override
                public boolean preHandle(
                    HttpServletRequest request, HttpServletResponse response, Object handler) {
                  response.setHeader("Cache-Control", request.getHeader("Preset"));
                  return true;
                }

                @Override
                public void postHandle(
                    HttpServletRequest request,
                    HttpServletResponse response,
                    Object handler,
                    ModelAndView view) {
                  response.setHeader("Late", "1");
                }
              })
          .addPathPatterns("/rendering/**");
    }

    @PulseCacheable
    @ResponseStatus(HttpStatus.OK)
    @GetMapping("/rendering/missing")
    ResponseEntity<String> getMissing() {
      return ResponseEntity.notFound().build();
    }

    @PulseCacheable
    @ResponseStatus(HttpStatus.OK)
    @GetMapping("/rendering/list/{element}")
    List<String> getList(@PathVariable String element) {
      return List.of(element);
    }

    @PulseCacheable
    @GetMapping("/rendering/counter")
    int getCounter() {
      return ResultController.runCount.incrementAndGet();
    }

    @PulseCacheable
    @GetMapping("/rendering/nested")
    int getNestedCounter() {
      return results.createResponse(200, "Cache-Control", "max-age=1").getBody();
    }

    @PulseCacheable
    @GetMapping("/rendering/code")
    String createCode() {
      return UUID.randomUUID().toString();
    }

    @PulseCacheable
    List<List<String>> getAliasedLists() {
      List<String> list = new ArrayList<>();
      return List.of(list, list);
    }

    @PulseCacheable
    Map<String, Integer> getCaseInsensitiveMap(boolean isWrapped) {
      Map<String, Integer> map = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);
      map.put("a", 1);
      return isWrapped ? Collections.unmodifiableMap(map) : map;
    }
  }

  /** Replaces each value by the header {@code Customer}. */
  private record ReplacingHandler(HandlerMethodReturnValueHandler delegate)
      implements HandlerMethodReturnValueHandler {
    @Override
    public boolean supportsReturnType(MethodParameter type) {
      return delegate.supportsReturnType(type);
    }

    @Override
    public void handleReturnValue(
        Object value,
        MethodParameter type,
        ModelAndViewContainer container,
        NativeWebRequest request)
        throws Exception {
      delegate.handleReturnValue(List.of(request.getHeader("Customer")), type, container, request);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void runsCustomReturnValueHandlerOnHits(boolean wrapsAllHandlers) {
    var adapter = back.getBean(RequestMappingHandlerAdapter.class);
    List<HandlerMethodReturnValueHandler> original = adapter.getReturnValueHandlers();
    adapter.setReturnValueHandlers(
        wrapsAllHandlers
            ? List.of(
                new ReplacingHandler(
                    new HandlerMethodReturnValueHandlerComposite().addHandlers(original)))
            : original.stream()
                .map(
                    handler ->
                        handler instanceof RequestResponseBodyMethodProcessor
                            ? new ReplacingHandler(handler)
                            : handler)
                .toList());
    try {
      for (String customer : List.of("a", "b")) {
        assertThat(waitForHit(back, "/rendering/list/" + wrapsAllHandlers, "Customer", customer))
            .isEqualTo("[\"" + customer + "\"]");
      }
    } finally {
      adapter.setReturnValueHandlers(original);
    }
  }

  @Test
  void keepsStatusOfResponseEntityOnHit() {
    assertThat(waitForStatus("hit", back, "/rendering/missing").getStatusCode().value())
        .isEqualTo(404);
  }

  @ParameterizedTest
  @ValueSource(strings = {"max-age=60", "public, s-maxage=60", "private, max-age=60"})
  void presetLifetimeDoesNotShareARandomNumber(String preset) {
    waitForHit(back, "/rendering/counter", "Preset", preset);
    assertThat(
            IntStream.range(0, 5).mapToObj(_ -> getBody(back, "/rendering/code", "Preset", preset)))
        .doesNotHaveDuplicates();
  }

  @Test
  void keepsSharedReferenceToMutableObject() {
    waitForHit(back, "/decimal");
    for (int index = 0; index < 5; index++) {
      List<List<String>> lists = back.getBean(RenderingController.class).getAliasedLists();
      assertThat(lists.getFirst()).isSameAs(lists.getLast());
    }
  }

  @Test
  void keepsHeaderOfPostHandle() {
    String target = "/rendering/list/a";
    for (var response : List.of(sendGet(back, target), waitForStatus("hit", back, target))) {
      assertThat(response.getBody()).isEqualTo("[\"a\"]");
      assertThat(response.getHeaders().get("Late")).containsExactly("1");
    }
  }

  @ParameterizedTest
  @CsvSource({"counter, max-age=1", "nested, public"})
  void expiresResultAtMaxAgeOfOtherCode(String path, String preset) throws InterruptedException {
    String body = waitForHit(back, "/rendering/" + path, "Preset", preset);
    Thread.sleep(1100);
    assertThat(getBody(back, "/rendering/" + path, "Preset", preset)).isNotEqualTo(body);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void keepsComparatorOfReturnedMap(boolean isWrapped) {
    for (int index = 0; index < 5; index++) {
      assertThat(back.getBean(RenderingController.class).getCaseInsensitiveMap(isWrapped).get("A"))
          .isEqualTo(1);
    }
  }
}
