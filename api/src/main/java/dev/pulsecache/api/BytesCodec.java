package dev.pulsecache.api;

/** Copies in both directions, so that no handler holds an array that is cached. */
enum BytesCodec implements Codec<byte[]> {
  INSTANCE;

  @Override
  public byte[] encode(byte[] value) {
    return value.clone();
  }

  @Override
  public byte[] decode(byte[] bytes) {
    return bytes.clone();
  }

  @Override
  public boolean preservesValues() {
    return true;
  }
}
