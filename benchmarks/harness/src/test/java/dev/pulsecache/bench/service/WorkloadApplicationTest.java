package dev.pulsecache.bench.service;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;

import dev.pulsecache.api.CallFuture;
import dev.pulsecache.api.ReadContext;
import dev.pulsecache.api.ReadEndpoint;
import dev.pulsecache.bench.service.RecordFormats.IntegerResponse;
import dev.pulsecache.testkit.TestKit;
import dev.pulsecache.workload.EndpointSpec;
import dev.pulsecache.workload.Overrides;
import dev.pulsecache.workload.Workload;
import dev.pulsecache.workload.WorkloadFile;
import dev.pulsecache.workload.expression.ListValue;
import dev.pulsecache.workload.expression.Value;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class WorkloadApplicationTest {
  private static final Workload STOREFRONT = readWorkload("../workloads/pullwick-peak.yaml");

  @ParameterizedTest
  @EnumSource
  void everyDeterministicReadIsCached(WorkloadCodec codec) {
    assertEveryReadIsCached(readWorkload("../workloads/hotel-reservation.yaml"), codec);
  }

  @Test
  void theTestKitCachesEveryReadOfADeepCallGraph() {
    assertEveryReadIsCached(STOREFRONT, WorkloadCodec.DEFAULT);
  }

  @Test
  void aReadOfNestedListsIsCached() {
    Workload workload = readWorkload("src/test/resources/all-steps.yaml");
    var schema = new WorkloadSchema(workload, WorkloadCodec.DEFAULT);
    try (TestKit kit = startKit(workload, schema)) {
      assertCached(
          kit,
          schema.getEndpoint(workload.getEndpoint("gateway.list_counters")),
          ListValue.of(ListValue.ofLongs(1, 2)));
    }
  }

  @Test
  void aHandlerReturnsTheSameObjectOnlyForAnUnchangedResultOfEqualSize() throws Exception {
    var page = new IntegerResponse(7, "", Items.createItems(Value.of(7), 500).items(), "");

    assertThat(runHandler("gateway.get_category", page)).isSameAs(page);
    // It returns 7 % 12, in 32 bytes instead of 600.
    assertThat(runHandler("tax.get_rate", page))
        .isEqualTo(new IntegerResponse(7, "", List.of(), ""));
  }

  @Test
  void aHandlerChecksTheItemsThatItReceives() {
    var response = new IntegerResponse(7, "", Items.createItems(Value.of(8), 500).items(), "");

    assertThatIllegalStateException()
        .isThrownBy(() -> runHandler("tax.get_rate", response))
        .withMessageContaining("item 0 of value 7");
  }

  /** Runs a handler of the storefront, every call of which gives {@code callResponse}. */
  private static Object runHandler(String name, IntegerResponse callResponse) throws Exception {
    var schema = new WorkloadSchema(STOREFRONT, WorkloadCodec.DEFAULT);
    CallFuture<Object> future = () -> callResponse;
    var context =
        (ReadContext)
            Proxy.newProxyInstance(
                ReadContext.class.getClassLoader(),
                new Class<?>[] {ReadContext.class},
                (_, _, _) -> future);
    return runHandler(schema, schema.getEndpoint(STOREFRONT.getEndpoint(name)), context);
  }

  private static <Q, R> R runHandler(
      WorkloadSchema schema, WorkloadEndpoint<Q, R> endpoint, ReadContext context)
      throws InterruptedException {
    return new Interpreter(
            schema,
            new BuiltinRowStore(schema, null),
            endpoint.spec,
            context,
            HandlerEnvironment.SYSTEM,
            null)
        .runHandler(endpoint, endpoint.requestFormat.createMessage(createArguments(endpoint.spec)));
  }

  private static void assertEveryReadIsCached(Workload workload, WorkloadCodec codec) {
    var schema = new WorkloadSchema(workload, codec);
    try (TestKit kit = startKit(workload, schema)) {
      for (EndpointSpec spec : workload.endpoints()) {
        if (!spec.isWrite() && spec.isDeterministic()) {
          assertCached(kit, schema.getEndpoint(spec), createArguments(spec));
        }
      }
    }
  }

  private static <Q, R> void assertCached(
      TestKit kit, WorkloadEndpoint<Q, R> endpoint, ListValue arguments) {
    var read = (ReadEndpoint<Q, R>) endpoint.endpoint;
    Q request = endpoint.requestFormat.createMessage(arguments);
    R response = kit.call(read, request);
    assertThat(kit.assertHit(read, request)).isEqualTo(response);
  }

  private static ListValue createArguments(EndpointSpec spec) {
    return ListValue.ofLongs(new long[spec.argumentNames().size()]);
  }

  private static TestKit startKit(Workload workload, WorkloadSchema schema) {
    return TestKit.start(
        registry ->
            WorkloadApplication.registerWorkload(
                registry, workload, schema, HandlerEnvironment.SYSTEM));
  }

  private static Workload readWorkload(String path) {
    return WorkloadFile.read(List.of(Path.of(path)), Overrides.NONE).workload();
  }
}
