package dev.pulsecache.bench.service;

import static dev.pulsecache.bench.service.MessageFormat.ofRecord;

import dev.pulsecache.bench.service.Items.Item;
import dev.pulsecache.workload.EndpointSpec;
import dev.pulsecache.workload.TableSpec;
import dev.pulsecache.workload.Workload;
import dev.pulsecache.workload.expression.ListValue;
import dev.pulsecache.workload.expression.Value;
import java.util.ArrayList;
import java.util.List;

/**
 * The formats of {@link WorkloadCodec#DEFAULT}: plain records with the product's own codec. A value
 * whose shape has no record here is carried as its JSON text. See journal/benchmark-codec.md.
 */
final class RecordFormats implements WorkloadFormats {
  record Request1(long first) {}

  record Request2(long first, long second) {}

  record Request3(long first, long second, long third) {}

  record Request4(long first, long second, long third, long fourth) {}

  record TextRequest(String arguments) {}

  record IntegerResponse(long result, String witness, List<Item> items, String note) {}

  record ListResponse(List<Long> result, String witness, List<Item> items, String note) {}

  record TextResponse(String result, String witness, List<Item> items, String note) {}

  record Row(long version, String value, List<Item> items, String note) {}

  record PutArgument(String variables, long randomSeed) {}

  record PutChange(long oldVersion, String oldValue, String newValue) {}

  private interface ResponseFactory<M> {
    M createResponse(Value value, String witness, Items content);
  }

  private static final List<String> COMPONENT_NAMES = List.of("first", "second", "third", "fourth");
  private static final int EMPTY_RESPONSE_LENGTH =
      "{'result':,'witness':'','items':[],'note':''}".length();
  private static final int EMPTY_ROW_LENGTH =
      "{'version':,'value':'','items':[],'note':''}".length();

  private final ValueShapes shapes;

  RecordFormats(Workload workload) {
    shapes = new ValueShapes(workload);
  }

  /** Reads and checks the items of a response with the result {@code value}, if it has any. */
  static void checkItems(Value value, Object message) {
    if (message instanceof IntegerResponse response) {
      Items.checkItems(value, response.items);
    } else if (message instanceof ListResponse response) {
      Items.checkItems(value, response.items);
    } else if (message instanceof TextResponse response) {
      Items.checkItems(value, response.items);
    }
  }

  @Override
  public MessageFormat<ListValue, ?> createRequestFormat(EndpointSpec spec, boolean isEntry) {
    List<String> names = spec.argumentNames();
    if (names.isEmpty()
        || names.size() > COMPONENT_NAMES.size()
        || !shapes.hasIntegerArguments(spec)) {
      MessageFormat<ListValue, TextRequest> format =
          ofRecord(
              TextRequest.class,
              arguments -> new TextRequest(arguments.toString()),
              request -> ValueJson.parse(request.arguments()).asList());
      return isEntry ? EntryCodecs.acceptJsonParameters(format, names) : format;
    }
    MessageFormat<ListValue, ?> format = createIntegerRequestFormat(names.size());
    return isEntry ? EntryCodecs.renameParameters(format, names, COMPONENT_NAMES) : format;
  }

  private static MessageFormat<ListValue, ?> createIntegerRequestFormat(int argumentCount) {
    return switch (argumentCount) {
      case 1 ->
          ofRecord(
              Request1.class,
              list -> new Request1(getLong(list, 0)),
              request -> ListValue.of(Value.of(request.first)));
      case 2 ->
          ofRecord(
              Request2.class,
              list -> new Request2(getLong(list, 0), getLong(list, 1)),
              request -> ListValue.of(Value.of(request.first), Value.of(request.second)));
      case 3 ->
          ofRecord(
              Request3.class,
              list -> new Request3(getLong(list, 0), getLong(list, 1), getLong(list, 2)),
              request -> ListValue.ofLongs(request.first, request.second, request.third));
      default ->
          ofRecord(
              Request4.class,
              list ->
                  new Request4(
                      getLong(list, 0), getLong(list, 1), getLong(list, 2), getLong(list, 3)),
              request ->
                  ListValue.ofLongs(request.first, request.second, request.third, request.fourth));
    };
  }

  @Override
  public MessageFormat<CallResult, ?> createResponseFormat(EndpointSpec spec, boolean isEntry) {
    int sizeBytes = spec.responseBytes();
    return switch (shapes.getResultShape(spec)) {
      case NONE, INTEGER -> createIntegerResponseFormat(sizeBytes);
      case INTEGER_LIST -> createListResponseFormat(sizeBytes);
      case NESTED_LIST, ANY -> {
        MessageFormat<CallResult, TextResponse> format = createTextResponseFormat(sizeBytes);
        yield isEntry ? EntryCodecs.unquoteResult(format) : format;
      }
    };
  }

  private static MessageFormat<CallResult, IntegerResponse> createIntegerResponseFormat(
      int sizeBytes) {
    return ofRecord(
        IntegerResponse.class,
        result ->
            createResponse(
                result,
                sizeBytes,
                (value, witness, content) ->
                    new IntegerResponse(value.asLong(), witness, content.items(), content.note())),
        response -> createResult(Value.of(response.result), response.witness));
  }

  private static MessageFormat<CallResult, ListResponse> createListResponseFormat(int sizeBytes) {
    return ofRecord(
        ListResponse.class,
        result ->
            createResponse(
                result,
                sizeBytes,
                (value, witness, content) ->
                    new ListResponse(toLongs(value), witness, content.items(), content.note())),
        response -> createResult(toListValue(response.result), response.witness));
  }

  private static MessageFormat<CallResult, TextResponse> createTextResponseFormat(int sizeBytes) {
    return ofRecord(
        TextResponse.class,
        result ->
            createResponse(
                result,
                sizeBytes - "''".length(),
                (value, witness, content) ->
                    new TextResponse(value.toString(), witness, content.items(), content.note())),
        response -> createResult(ValueJson.parse(response.result), response.witness));
  }

  private static <M> M createResponse(
      CallResult result, int sizeBytes, ResponseFactory<M> factory) {
    Value value = result.value();
    String witness = JsonResultCodec.encodeWitness(result.witness());
    int usedLength = EMPTY_RESPONSE_LENGTH + value.toString().length() + witness.length();
    return factory.createResponse(value, witness, Items.createItems(value, sizeBytes - usedLength));
  }

  private static CallResult createResult(Value value, String witness) {
    return new CallResult(value, JsonResultCodec.decodeWitness(witness));
  }

  @Override
  public MessageFormat<StoredRow, ?> createRowFormat(TableSpec spec) {
    int sizeBytes = spec.valueBytes();
    return ofRecord(
        Row.class,
        row -> {
          String text = row.value().toString();
          int usedLength = EMPTY_ROW_LENGTH + Long.toString(row.version()).length() + text.length();
          Items content = Items.createItems(row.value(), sizeBytes - usedLength);
          return new Row(row.version(), text, content.items(), content.note());
        },
        row -> {
          Value value = ValueJson.parse(row.value);
          Items.checkItems(value, row.items);
          return new StoredRow(row.version, value);
        });
  }

  @Override
  public MessageFormat<PutFunction.Argument, ?> createPutArgumentFormat() {
    return ofRecord(
        PutArgument.class,
        argument -> new PutArgument(argument.variables().toString(), argument.randomSeed()),
        argument ->
            new PutFunction.Argument(
                ValueJson.parse(argument.variables).asList(), argument.randomSeed));
  }

  @Override
  public MessageFormat<PutFunction.Change, ?> createPutChangeFormat() {
    return ofRecord(
        PutChange.class,
        change ->
            new PutChange(
                change.oldRow().version(),
                change.oldRow().value().toString(),
                change.newValue().toString()),
        change ->
            new PutFunction.Change(
                new StoredRow(change.oldVersion, ValueJson.parse(change.oldValue)),
                ValueJson.parse(change.newValue)));
  }

  private static long getLong(ListValue list, int index) {
    return list.get(index).asLong();
  }

  private static List<Long> toLongs(Value value) {
    List<Long> integers = new ArrayList<>();
    for (Value element : value.asList().getElements()) {
      integers.add(element.asLong());
    }
    return List.copyOf(integers);
  }

  private static ListValue toListValue(List<Long> integers) {
    var elements = new Value[integers.size()];
    for (int index = 0; index < elements.length; index++) {
      elements[index] = Value.of(integers.get(index));
    }
    return ListValue.of(elements);
  }
}
