package dev.pulsecache.bench.service;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;

import dev.pulsecache.api.Codec;
import dev.pulsecache.api.internal.JsonCodec;
import dev.pulsecache.bench.service.RecordFormats.IntegerResponse;
import dev.pulsecache.bench.service.RecordFormats.ListResponse;
import dev.pulsecache.bench.service.RecordFormats.TextRequest;
import dev.pulsecache.bench.service.RecordFormats.TextResponse;
import dev.pulsecache.checker.history.Witness;
import dev.pulsecache.workload.EndpointSpec;
import dev.pulsecache.workload.Overrides;
import dev.pulsecache.workload.TableSpec;
import dev.pulsecache.workload.Workload;
import dev.pulsecache.workload.WorkloadFile;
import dev.pulsecache.workload.expression.Value;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.json.JsonMapper;

class RecordFormatsTest {
  @ParameterizedTest
  @ValueSource(strings = {"pullwick-peak", "social-feed", "hotel-reservation"})
  void mainWorkloadsUseTheProductsCodecOverPlainRecords(String name) {
    Workload workload =
        WorkloadFile.read(List.of(Path.of("../workloads/" + name + ".yaml")), Overrides.NONE)
            .workload();
    var schema = new WorkloadSchema(workload, WorkloadCodec.DEFAULT);

    for (EndpointSpec spec : workload.endpoints()) {
      WorkloadEndpoint<?, ?> endpoint = schema.getEndpoint(spec);
      assertPlainJsonCodec(endpoint.endpoint.getResponseCodec(), spec.getName());
      if (!spec.service().equals(workload.getEntryService().name())) {
        assertPlainJsonCodec(endpoint.endpoint.getRequestCodec(), spec.getName());
      }
      assertThat(endpoint.requestFormat.type()).as(spec.getName()).isNotEqualTo(TextRequest.class);
    }
    for (TableSpec spec : workload.tables()) {
      assertPlainJsonCodec(schema.getTable(spec).table.getCodec(), spec.name());
    }
  }

  @Test
  void choosesTheResponseRecordByTheInferredShape() {
    assertThat(List.of("count + user", "max(indexes)", "indexes[0] or 1", "hash(entries)"))
        .allMatch(result -> getResponseType(result) == IntegerResponse.class);
    assertThat(List.of("[]", "[user] + indexes[1:]", "distinct([i * 2 for i in indexes])"))
        .allMatch(result -> getResponseType(result) == ListResponse.class);
    // No stream calls add_entry, so an entry may be a list. A skipped step gives 0.
    assertThat(List.of("entries", "skipped", "[indexes]", "user if count else [user]"))
        .allMatch(result -> getResponseType(result) == TextResponse.class);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {"user | -2147483646", "indexes | [0,17,-5]", "entries | [[1],[],2]", "entries | 7"})
  void messagesHaveExactlyTheirStatedSizeUnlessTheirFieldsNeedMore(String returns, String json) {
    Value value = ValueJson.parse(json);
    for (int sizeBytes : new int[] {80, 81, 149, 150, 151, 152, 250, 1000, 8000, 50_000}) {
      Workload workload = parseWorkload(returns, sizeBytes);
      var schema = new WorkloadSchema(workload, WorkloadCodec.DEFAULT);
      var format = schema.getEndpoint(workload.getEndpoint("gateway.get_value")).responseFormat;

      for (Witness witness : List.of(Witness.EMPTY, new Witness(List.of(), List.of(99L)))) {
        var result = new CallResult(value, witness);
        byte[] body = assertRoundTrip(format, result);
        assertThat(body).hasSize(sizeBytes);
        assertThat(JsonResultCodec.decodeBody(ByteBuffer.wrap(body))).isEqualTo(result);
        var tree = JsonMapper.shared().readTree(body);
        assertThat(tree.get("result").toString()).isEqualTo(json);
        assertThat(tree.get("items").size()).isBetween(sizeBytes / 110 - 1, sizeBytes / 95);
      }
      var rowFormat = schema.getTable(workload.tables().getFirst()).rowFormat;
      assertThat(assertRoundTrip(rowFormat, new StoredRow(12, value))).hasSize(sizeBytes);
    }
  }

  @Test
  void theSmallestResponseHasNoFiller() {
    byte[] body =
        assertRoundTrip(
            createEndpoint("user").responseFormat, new CallResult(Value.ZERO, Witness.EMPTY));

    assertThat(new String(body, UTF_8))
        .isEqualTo("{\"result\":0,\"witness\":\"\",\"items\":[],\"note\":\"\"}");
  }

  @Test
  void itemsAreNewObjectsThatDependOnlyOnTheValue() {
    var items = Items.createItems(Value.of(5), 1000).items();
    var otherItems = Items.createItems(Value.of(5), 1000).items();

    assertThat(otherItems).isEqualTo(items).doesNotHaveDuplicates();
    assertThat(otherItems.getFirst().name()).isNotSameAs(items.getFirst().name());
    Items.checkItems(Value.of(5), items);
    assertThatIllegalStateException().isThrownBy(() -> Items.checkItems(Value.of(6), items));
  }

  @Test
  void bindsParametersByTheWorkloadsNames() {
    Codec<?> codec = createEndpoint("user").endpoint.getRequestCodec();

    assertThat(codec.decodeParameters(Map.of("product", List.of("-2"), "user", List.of("1"))))
        .isEqualTo(new RecordFormats.Request2(1, -2));
    assertThatIllegalArgumentException()
        .isThrownBy(() -> codec.decodeParameters(Map.of("user", List.of("1"))))
        .withMessageContaining("product");
    assertThatIllegalArgumentException()
        .isThrownBy(
            () -> codec.decodeParameters(Map.of("product", List.of("[2]"), "user", List.of("1"))))
        .withMessageContainingAll("integers", "product=[[2]]");
  }

  /** Only a plain type is known to be immutable. */
  private static void assertPlainJsonCodec(Codec<?> codec, String name) {
    assertThat(codec).as(name).isInstanceOf(JsonCodec.class).matches(Codec::isImmutable);
  }

  private static <V, M> byte[] assertRoundTrip(MessageFormat<V, M> format, V value) {
    byte[] bytes = format.codec().encode(format.createMessage(value));
    assertThat(format.readValue(format.codec().decode(bytes))).isEqualTo(value);
    assertThat(format.codec().encode(format.createMessage(value))).isEqualTo(bytes);
    return bytes;
  }

  private static Class<?> getResponseType(String returns) {
    return createEndpoint(returns).responseFormat.type();
  }

  private static WorkloadEndpoint<?, ?> createEndpoint(String returns) {
    Workload workload = parseWorkload(returns, 0);
    return new WorkloadSchema(workload, WorkloadCodec.DEFAULT)
        .getEndpoint(workload.getEndpoint("gateway.get_value"));
  }

  private static Workload parseWorkload(String returns, int sizeBytes) {
    String text =
        """
      name: shapes
      duration_s: 1
      services: {gateway: {instances: 1, entry: true}}
      tables:
        counter: {service: gateway, key: [index], value_bytes: %2$d}
        history: {service: gateway, key: [index], init: "[]"}
      endpoints:
        gateway.get_value:
          kind: read
          args: [user, product]
          response_bytes: %2$d
          steps:
            - {get: counter, key: [user], as: count}
            - {get: history, key: [user], as: entries}
            - {let: "[user]", when: product, as: skipped}
            - {let: i, each: i, over: "range(2)", when: product, as: indexes}
          returns: "%1$s"
        gateway.add_entry: {kind: write, args: [entry], steps: [{put: history, key: [0], value: "old + [entry]"}]}
      streams:
        - {name: reads, rate: [[0, 1], [1, 1]], mix: [{share: 1, call: gateway.get_value, args: [seq, uid]}]}
      """
            .formatted(returns, sizeBytes);
    return WorkloadFile.parse(text, Overrides.NONE).workload();
  }
}
