package dev.pulsecache.store.client;

import dev.pulsecache.api.Codec;
import dev.pulsecache.api.Key;
import dev.pulsecache.api.Table;
import dev.pulsecache.transport.FieldCodec;
import java.util.List;

/**
 * The reserved tables through which the store tracks data that another database holds. The first
 * part of each key identifies that database, so all of its keys are on one shard.
 */
public final class ExternalKeys {
  /** Keys without values. Reading one obtains a grant, unless it is blocked. */
  public static final Table<byte[]> KEYS =
      Table.of("pulse.keys", Codec.bytes()).withPartitionParts(1);

  /**
   * Each row lists some {@link #KEYS}. Writing the row passes their barrier, and every leader
   * blocks them until the row is deleted.
   */
  public static final Table<byte[]> BLOCKS =
      Table.of("pulse.blocks", Codec.bytes()).withPartitionParts(1);

  private ExternalKeys() {}

  public static byte[] encodeBlock(List<Key<byte[]>> keys) {
    return FieldCodec.encodeMessage(
        output ->
            FieldCodec.writeList(
                output, keys, (key, list) -> FieldCodec.writeBytes(list, key.toBytes())));
  }

  public static List<byte[]> decodeBlock(byte[] value) {
    return FieldCodec.decodeMessage(
        value, input -> FieldCodec.readList(input, FieldCodec::readBytes));
  }
}
