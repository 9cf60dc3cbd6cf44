package dev.pulsecache.api.internal;

import java.util.concurrent.atomic.AtomicInteger;
import tools.jackson.core.JsonParser;
import tools.jackson.core.ObjectReadContext;
import tools.jackson.core.json.JsonFactory;

/**
 * A factory that retains a bounded amount of the names in parsed bytes. Jackson's symbol table
 * keeps 6,000 names of any length, so it is replaced after a fixed amount of input. Disabling it
 * would select a parser that accepts malformed UTF-8.
 */
public final class BoundedJsonFactory extends JsonFactory {
  private static final long serialVersionUID = 1;

  /** Jackson's own limit bounds the names of documents up to this length. */
  private static final int MAX_UNCOUNTED_BYTES = 256;

  private static final int MAX_BYTES_PER_TABLE = 32 << 10;

  private final AtomicInteger parsedBytes = new AtomicInteger();
  private volatile JsonFactory delegate;

  /** Creates a factory with the settings of {@code template}. */
  public BoundedJsonFactory(JsonFactory template) {
    super(template);
    delegate = template.copy();
  }

  @Override
  public JsonParser createParser(ObjectReadContext context, byte[] data, int offset, int length) {
    JsonFactory factory = delegate;
    if (length > MAX_UNCOUNTED_BYTES && parsedBytes.addAndGet(length) > MAX_BYTES_PER_TABLE) {
      parsedBytes.set(0);
      delegate = factory.copy();
    }
    return factory.createParser(context, data, offset, length);
  }
}
