package org.example.model;

import dev.pulsecache.api.Codec;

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
}
