package dev.pulsecache.spring.tracking;

import dev.pulsecache.protocol.UnsavedReason;
import dev.pulsecache.spring.shared.FieldReads;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/**
 * Why the starter does not cache a result.
 *
 * @param tag the detail of {@code Cache-Status}, and the reason in {@code pulse.spring.uncacheable}
 * @param description what the log and {@code pulse explain} say
 * @param reason what the node and its callers learn
 */
public record MissCause(String tag, String description, UnsavedReason reason) {
  static final MissCause EXTERNAL_CALL =
      create(
          "external_call",
          "it used an HTTP client or network I/O, other than for a tracked query or call");
  static final MissCause OTHER_THREAD =
      create(
          "other_thread",
          "it used another thread while an unknown thread did I/O; use PulseCache.wrapExecutor or"
              + " runDetached");
  static final MissCause UNTRACKED_THREAD =
      create("other_thread", "it sent work to, or awaited, a thread that was not running its task");
  static final MissCause UNFINISHED_TASK =
      create("other_thread", "a task that it submitted was still running");
  static final MissCause OTHER_CACHE =
      create("other_cache", "it read another cache, which hides the dependencies of its values");
  public static final MissCause BAGGAGE =
      create(
          "thread_state",
          "it read tracing or logging context, or sent baggage that its request did not carry");
  public static final MissCause UNTRACKED_DATA_SOURCE =
      create("untracked_data_source", "it used a data source other than pulse.data-source");
  public static final MissCause EARLY_QUERY =
      create("untracked_input", "a query ran before the cacheable method");
  public static final MissCause NOT_CACHEABLE_AT_CALLERS =
      create("untracked_input", "its method or its credentials do not permit caching at callers");
  public static final MissCause FOREIGN_REQUEST =
      create("request_state", "it was called with a request's attributes, outside that request");
  public static final MissCause ARGUMENT =
      create("argument", "an argument is too large, or holds state such as a stream or a lock");
  public static final MissCause AUDIT_FAILED =
      create("audit_failed", "the audit found that it has an untracked input");
  public static final MissCause DISABLED =
      new MissCause("disabled", "caching is off", UnsavedReason.DISABLED);
  public static final MissCause SQL_ERROR = createError("sql_error", "a JDBC operation failed");
  static final MissCause OPEN_CONNECTION =
      create(
          "open_connection",
          "a transaction or a JDBC connection was open before it started, and may have changes or"
              + " settings");
  static final MissCause JPA_SESSION =
      create("jpa_session", "the JPA session held entities before it started");
  public static final MissCause MANAGED_ENTITY =
      create("managed_entity", "advice needs its return value, which the open JPA session manages");
  public static final MissCause UNKNOWN_PROXY =
      create("unknown_proxy", "its bean is a proxy whose advice a hit would skip");
  public static final MissCause TRACING_ID =
      create("request_state", "it depends on a trace id or a request id, which is in no key");
  static final MissCause SHARED_EXECUTOR =
      create(
          "other_thread",
          "it used another thread while another request used an unknown executor; use PulseCache.wrapExecutor");
  public static final MissCause WRITE = create("write", "it sent a request other than GET or HEAD");
  public static final MissCause LOSSY_ENCODING =
      create(
          "lossy_encoding",
          "advice needs its return value, whose JSON does not decode to an equal value, or which"
              + " contains an object that existed before the run");
  public static final MissCause NOT_RENDERED =
      create(
          "not_rendered",
          "Spring MVC did not render its result as a response that a hit can repeat");
  public static final MissCause NONDETERMINISTIC =
      new MissCause(
          "nondeterministic",
          "it called PulseCache.markUncacheable()",
          UnsavedReason.NONDETERMINISTIC);
  public static final MissCause JAVA_CALLER =
      create(
          "java_caller",
          "Java code called it, and could tell a cached copy from the original result; annotate the"
              + " controller method that calls it");
  public static final MissCause TOO_MANY_SETTINGS =
      create(
          "shared_state",
          "its runs have read over " + FieldReads.MAX_SETTING_COUNT + " distinct properties");
  public static final MissCause EXCEPTION = createError("error", "it threw an exception");

  static final MissCause NEW_INPUT =
      new MissCause(
          "new_input",
          "this or a concurrent run added an input to its key",
          UnsavedReason.NOT_REQUESTED);

  public static final MissCause RARELY_REUSED =
      new MissCause(
          "rarely_reused",
          "its recent results had too few hits to pay for their tracking",
          UnsavedReason.NOT_REQUESTED);
  static final MissCause UNOBSERVED_STATE =
      new MissCause(
          "new_input",
          "it is not yet known whether the request reads what it left on its thread",
          UnsavedReason.NOT_REQUESTED);

  public static MissCause createAgentFailure() {
    return create("no_agent", "the JVM is not instrumented: " + Agent.getFailure());
  }

  static MissCause createFallback(String event) {
    return createError("error", "it " + event + ", so its result may be a fallback");
  }

  public static MissCause createProhibition(UnsavedReason reason) {
    String tag = toTag(reason);
    return new MissCause(tag, "its status or headers prohibit it (" + tag + ")", reason);
  }

  static MissCause createPlaceholder(String text) {
    return create(
        "shared_state",
        "An argument's annotation resolves %s, which is in no key of a caller.".formatted(text));
  }

  static MissCause createBeanCreation(@Nullable Object beanName) {
    return create(
        "bean_creation",
        "It created the bean %s. Inject a shared instance, or set an expiry.".formatted(beanName));
  }

  /** An error, since an audit must not compare such a run. */
  public static MissCause createChangedState(String state) {
    return createError("shared_state", state + " changed during its run");
  }

  static MissCause createSideEffect(String state) {
    return create("side_effect", "it changed " + state + ", which a hit would not do");
  }

  public static MissCause create(String tag, String description) {
    return new MissCause(tag, description, UnsavedReason.UNTRACKED_INPUT);
  }

  public static MissCause createError(String tag, String description) {
    return new MissCause(tag, description, UnsavedReason.ERROR);
  }

  public static String toTag(Enum<?> constant) {
    return constant.name().toLowerCase(Locale.ROOT);
  }
}
