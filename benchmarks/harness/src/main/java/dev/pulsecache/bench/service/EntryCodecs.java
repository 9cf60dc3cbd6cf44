package dev.pulsecache.bench.service;

import dev.pulsecache.api.Codec;
import dev.pulsecache.bench.service.RecordFormats.TextResponse;
import dev.pulsecache.workload.expression.ListValue;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Adapts the default codec to a workload's HTTP interface where no record has its form. */
final class EntryCodecs {
  private static final int RESULT_OFFSET = JsonResultCodec.RESULT_PREFIX.length();

  private EntryCodecs() {}

  /** Lets the default codec bind the parameters {@code names} to {@code componentNames}. */
  static <M> MessageFormat<ListValue, M> renameParameters(
      MessageFormat<ListValue, M> format, List<String> names, List<String> componentNames) {
    return format.withCodec(
        new ForwardingCodec<>(format.codec()) {
          @Override
          public M decodeParameters(Map<String, List<String>> parameters) {
            ArgumentCodec.checkParameters(parameters, names);
            Map<String, List<String>> components = new HashMap<>();
            for (int index = 0; index < names.size(); index++) {
              components.put(componentNames.get(index), parameters.get(names.get(index)));
            }
            try {
              return delegate.decodeParameters(components);
            } catch (IllegalArgumentException e) {
              throw new IllegalArgumentException(
                  "expected integers of at most 64 bits, found %.200s".formatted(parameters), e);
            }
          }
        });
  }

  /** Accepts any JSON value for each of the parameters {@code names}. */
  static <M> MessageFormat<ListValue, M> acceptJsonParameters(
      MessageFormat<ListValue, M> format, List<String> names) {
    var parser = new ArgumentCodec(names);
    return format.withCodec(
        new ForwardingCodec<>(format.codec()) {
          @Override
          public M decodeParameters(Map<String, List<String>> parameters) {
            return format.createMessage(parser.decodeParameters(parameters));
          }
        });
  }

  /** Replaces the quotes around the result's text by spaces, which makes it a JSON value. */
  static MessageFormat<CallResult, TextResponse> unquoteResult(
      MessageFormat<CallResult, TextResponse> format) {
    return format.withCodec(
        new ForwardingCodec<>(format.codec()) {
          @Override
          public byte[] encode(TextResponse response) {
            return replaceDelimiters(delegate.encode(response), '"', ' ');
          }

          @Override
          public TextResponse decode(byte[] bytes) {
            return delegate.decode(replaceDelimiters(bytes, ' ', '"'));
          }
        });
  }

  private static byte[] replaceDelimiters(byte[] json, char oldDelimiter, char newDelimiter) {
    int endOffset = RESULT_OFFSET + 1;
    while (json[endOffset] != oldDelimiter) {
      endOffset++;
    }
    byte[] copy = json.clone();
    copy[RESULT_OFFSET] = (byte) newDelimiter;
    copy[endOffset] = (byte) newDelimiter;
    return copy;
  }

  private static class ForwardingCodec<M> implements Codec<M> {
    final Codec<M> delegate;

    ForwardingCodec(Codec<M> delegate) {
      this.delegate = delegate;
    }

    @Override
    public boolean preservesValues() {
      return delegate.preservesValues();
    }

    @Override
    public byte[] encode(M message) {
      return delegate.encode(message);
    }

    @Override
    public M decode(byte[] bytes) {
      return delegate.decode(bytes);
    }

    @Override
    public M decodeRequestBody(byte[] body) {
      return delegate.decodeRequestBody(body);
    }

    @Override
    public boolean isImmutable() {
      return delegate.isImmutable();
    }

    @Override
    public String getContentType() {
      return delegate.getContentType();
    }
  }
}
