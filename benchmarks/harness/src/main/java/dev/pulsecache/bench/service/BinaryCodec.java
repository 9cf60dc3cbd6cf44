package dev.pulsecache.bench.service;

import dev.pulsecache.api.Codec;
import dev.pulsecache.checker.history.ValueReader;
import dev.pulsecache.checker.history.ValueWriter;
import java.util.Arrays;
import java.util.function.BiConsumer;
import java.util.function.Function;

/** A codec of varints, followed by zero bytes up to a minimum size. */
class BinaryCodec<T> implements Codec<T> {
  private final int minBytes;
  private final BiConsumer<T, ValueWriter> encoder;
  private final Function<ValueReader, T> decoder;

  BinaryCodec(int minBytes, BiConsumer<T, ValueWriter> encoder, Function<ValueReader, T> decoder) {
    this.minBytes = minBytes;
    this.encoder = encoder;
    this.decoder = decoder;
  }

  @Override
  public boolean preservesValues() {
    return true;
  }

  @Override
  public byte[] encode(T value) {
    var output = new ValueWriter();
    encoder.accept(value, output);
    byte[] bytes = output.toBytes();
    return bytes.length >= minBytes ? bytes : Arrays.copyOf(bytes, minBytes);
  }

  @Override
  public T decode(byte[] bytes) {
    return decoder.apply(new ValueReader(bytes));
  }

  @Override
  public boolean isImmutable() {
    return true;
  }
}
