package dev.pulsecache.spring.tracking;

import jakarta.servlet.http.HttpServletRequest;
import jakarta.servlet.http.HttpServletResponse;
import java.io.ByteArrayOutputStream;
import java.lang.ref.SoftReference;
import java.lang.reflect.Method;
import java.nio.Buffer;
import java.nio.charset.CharsetDecoder;
import java.nio.charset.CharsetEncoder;
import java.security.MessageDigest;
import java.text.Format;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Calendar;
import java.util.Collection;
import java.util.Collections;
import java.util.Enumeration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import org.jspecify.annotations.Nullable;
import org.slf4j.MDC;
import org.springframework.context.i18n.LocaleContextHolder;
import org.springframework.http.HttpHeaders;
import org.springframework.util.ReflectionUtils;

/** State other than its arguments that a method has read, and that is therefore in its key. */
public sealed interface Input {
  /** Where inputs are read. A method that Java code calls may have no request or response. */
  public record Source(
      ThreadState thread,
      @Nullable HttpServletRequest request,
      @Nullable HttpServletResponse response) {}

  /** Returns the current value, without a side effect. */
  @Nullable Object readValue(Source source);

  String getDescription();

  /** Returns whether a run can change the value in a way that a hit does not repeat. */
  default boolean isMutable() {
    return switch (this) {
      case ResponseHeader _, MdcEntry _, MdcMap _ -> false; // SideEffects observes the MDC.
      case RequestProperty property -> property.getter.getName().equals("getAttribute");
      default -> true;
    };
  }

  /** A thread-local that the class {@code accessorName} reads. */
  record Variable(ThreadLocal<?> variable, String accessorName) implements Input {
    /** The value of a variable that holds no state of the request. */
    private enum State {
      UNSET
    }

    /** An initializer runs only inside a run, which records what it reads. */
    @Override
    public @Nullable Object readValue(Source source) {
      if (ThreadLocals.isUninitialized(variable) || holdsBuffer(source)) {
        return ThreadLocals.hasInitializer(variable) ? State.UNSET : null;
      }
      return variable.get();
    }

    /**
     * Returns whether it holds a buffer or a formatter that the request has not used before the
     * run.
     */
    boolean holdsBuffer(Source source) {
      return !source.thread.mayHaveUsed(variable)
          && !ThreadLocals.isUninitialized(variable)
          && isBuffer(variable.get());
    }

    static boolean isBuffer(@Nullable Object value) {
      return switch (value) {
        case byte[] _,
            char[] _,
            StringBuilder _,
            StringBuffer _,
            Buffer _,
            ByteArrayOutputStream _,
            Format _,
            Calendar _,
            MessageDigest _,
            CharsetEncoder _,
            CharsetDecoder _,
            Matcher _ ->
            true;
        case Collection<?> elements -> elements.isEmpty();
        case SoftReference<?> reference -> isBuffer(reference.get());
        case null, default -> false;
      };
    }

    @Override
    public String getDescription() {
      return "a thread-local of " + accessorName;
    }
  }

  /** Spring Security's holder, which contains a supplier of the context. */
  record User(ThreadLocal<?> variable) implements Input {
    @Override
    public @Nullable Object readValue(Source source) {
      return variable.get() instanceof Supplier<?> supplier ? supplier.get() : variable.get();
    }

    @Override
    public String getDescription() {
      return "the security context";
    }
  }

  record Binding(ScopedValue<?> variable) implements Input {
    @Override
    public @Nullable Object readValue(Source source) {
      return variable.isBound() ? Collections.singletonList(variable.get()) : null;
    }

    @Override
    public String getDescription() {
      return "a scoped value";
    }
  }

  record LocaleContext() implements Input {
    @Override
    public Object readValue(Source source) {
      Object context = LocaleContextHolder.getLocaleContext();
      // Spring's own contexts refer to the request, but expose nothing else.
      boolean isStandard =
          context == null || context.getClass().getName().startsWith("org.springframework.");
      return Arrays.asList(
          LocaleContextHolder.getLocale(),
          LocaleContextHolder.getTimeZone(),
          isStandard ? null : context);
    }

    @Override
    public String getDescription() {
      return "the locale";
    }
  }

  public record Baggage(TracingBaggage baggage) implements Input {
    @Override
    public Object readValue(Source source) {
      return baggage.readValues();
    }

    @Override
    public String getDescription() {
      return "the tracing baggage";
    }
  }

  record MdcEntry(String name) implements Input {
    @Override
    public @Nullable Object readValue(Source source) {
      return MDC.get(name);
    }

    @Override
    public String getDescription() {
      return "the MDC entry " + name;
    }
  }

  public record MdcMap() implements Input {
    /** Tracers read these to restore them. */
    static final Set<String> TRACING_NAMES = Set.of("traceId", "spanId");

    static Map<String, @Nullable String> copyEntries() {
      Map<String, @Nullable String> entries = new TreeMap<>();
      entries.putAll(Objects.requireNonNullElse(MDC.getCopyOfContextMap(), Map.of()));
      entries.keySet().removeAll(TRACING_NAMES);
      return entries;
    }

    @Override
    public Object readValue(Source source) {
      return copyEntries();
    }

    @Override
    public String getDescription() {
      return "the whole MDC";
    }
  }

  /** The result of a getter of the servlet request. */
  public record RequestProperty(Method getter, List<@Nullable Object> arguments) implements Input {
    @Override
    public @Nullable Object readValue(Source source) {
      if (source.request == null) {
        return null;
      }
      Object value = ReflectionUtils.invokeMethod(getter, source.request, arguments.toArray());
      return switch (value) {
        case Enumeration<?> values -> Collections.list(values);
        case StringBuffer url -> url.toString();
        case null, default -> value;
      };
    }

    @Override
    public String getDescription() {
      return "request."
          + getter.getName()
          + arguments.toString().replace('[', '(').replace(']', ')');
    }
  }

  /** What a filter or an interceptor has already set. {@code name} is in lower case. */
  public record ResponseHeader(String name) implements Input {
    @Override
    public @Nullable Object readValue(Source source) {
      if (source.response == null) {
        return null;
      }
      return name.equalsIgnoreCase(HttpHeaders.CONTENT_TYPE)
          ? Arrays.asList(source.response.getContentType(), source.response.getCharacterEncoding())
          : new ArrayList<>(source.response.getHeaders(name));
    }

    @Override
    public String getDescription() {
      return "the response header " + name;
    }
  }
}
