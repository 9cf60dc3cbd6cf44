package dev.pulsecache.bench.service;

import dev.pulsecache.checker.history.Witness;
import dev.pulsecache.workload.EndpointSpec;
import dev.pulsecache.workload.TableSpec;
import dev.pulsecache.workload.expression.ListValue;

/** The formats of {@link WorkloadCodec#PADDING}. */
final class PaddedFormats implements WorkloadFormats {
  @Override
  public MessageFormat<ListValue, ?> createRequestFormat(EndpointSpec spec, boolean isEntry) {
    return MessageFormat.ofCodec(ListValue.class, new ArgumentCodec(spec.argumentNames()));
  }

  @Override
  public MessageFormat<CallResult, ?> createResponseFormat(EndpointSpec spec, boolean isEntry) {
    return MessageFormat.ofCodec(
        CallResult.class,
        isEntry
            ? new JsonResultCodec(spec.responseBytes())
            : new BinaryCodec<CallResult>(
                spec.responseBytes(),
                (result, output) -> {
                  output.writeValue(result.value());
                  result.witness().writeTo(output);
                },
                input -> new CallResult(input.readValue(), Witness.readFrom(input))));
  }

  @Override
  public MessageFormat<StoredRow, ?> createRowFormat(TableSpec spec) {
    return MessageFormat.ofCodec(
        StoredRow.class,
        new BinaryCodec<>(spec.valueBytes(), StoredRow::writeTo, StoredRow::readFrom));
  }

  @Override
  public MessageFormat<PutFunction.Argument, ?> createPutArgumentFormat() {
    return MessageFormat.ofCodec(
        PutFunction.Argument.class,
        new BinaryCodec<>(
            0,
            (argument, output) -> {
              output.writeValue(argument.variables());
              output.writeLong(argument.randomSeed());
            },
            input -> new PutFunction.Argument(input.readValue().asList(), input.readLong())));
  }

  @Override
  public MessageFormat<PutFunction.Change, ?> createPutChangeFormat() {
    return MessageFormat.ofCodec(
        PutFunction.Change.class,
        new BinaryCodec<>(
            0,
            (change, output) -> {
              change.oldRow().writeTo(output);
              output.writeValue(change.newValue());
            },
            input -> new PutFunction.Change(StoredRow.readFrom(input), input.readValue())));
  }
}
