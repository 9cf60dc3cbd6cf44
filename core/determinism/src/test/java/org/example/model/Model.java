package org.example.model;

import dev.pulsecache.api.Codec;
import tools.jackson.core.JsonGenerator;
import tools.jackson.databind.SerializationContext;
import tools.jackson.databind.ValueSerializer;

/** The types of another organization than that of the tests. */
public final class Model {
  private Model() {}

  public record Offer(long endNs) {
    public boolean isExpired() {
      return System.nanoTime() > endNs;
    }
  }

  public interface Stamped {
    default long getServedAtNs() {
      return System.nanoTime();
    }
  }

  public enum Currency {
    EUR
  }

  public enum Flag {
    ON;

    @Override
    public String toString() {
      return System.getProperty("flag.label", "on");
    }
  }

  public static final class ClockCodec implements Codec<Long> {
    @Override
    public byte[] encode(Long value) {
      return new byte[0];
    }

    @Override
    public Long decode(byte[] bytes) {
      return System.nanoTime();
    }
  }

  public static final class ClockSerializer extends ValueSerializer<String> {
    @Override
    public void serialize(String value, JsonGenerator generator, SerializationContext context) {
      generator.writeNumber(System.nanoTime());
    }
  }
}
