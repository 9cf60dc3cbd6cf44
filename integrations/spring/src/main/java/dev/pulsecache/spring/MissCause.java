package dev.pulsecache.spring;

import dev.pulsecache.protocol.UnsavedReason;
import java.util.Locale;

/**
 * Why the starter does not cache a result.
 *
 * @param tag the detail of {@code Cache-Status}, and the reason in {@code pulse.spring.uncacheable}
 * @param description what the log and {@code pulse explain} say
 * @param reason what the node and its callers learn
 */
record MissCause(String tag, String description, UnsavedReason reason) {
  static final MissCause EXTERNAL_CALL =
      create("external_call", "it did network I/O other than a tracked query or call");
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
  static final MissCause BAGGAGE =
      create(
          "thread_state",
          "it read tracing or logging context, or sent baggage that its request did not carry");
  static final MissCause THREAD_KEY =
      create(
          "thread_state",
          "it may have used its thread as a key of shared state; use a ThreadLocal");
  static final MissCause UNTRACKED_DATA_SOURCE =
      create("untracked_data_source", "it used a data source other than pulse.data-source");
  static final MissCause EARLY_QUERY =
      create("untracked_input", "a query ran before the cacheable method");
  static final MissCause NOT_CACHEABLE_AT_CALLERS =
      create("untracked_input", "its method or its credentials do not permit caching at callers");
  static final MissCause FOREIGN_REQUEST =
      create("request_state", "it was called with a request's attributes, outside that request");
  static final MissCause ARGUMENT =
      create("argument", "an argument is too large, or holds state such as a stream or a lock");
  static final MissCause AUDIT_FAILED =
      create("audit_failed", "the audit found that it has an untracked input");
  static final MissCause DISABLED =
      new MissCause("disabled", "caching is off", UnsavedReason.DISABLED);
  static final MissCause SQL_ERROR = createError("sql_error", "a JDBC operation failed");
  static final MissCause OPEN_CONNECTION =
      create(
          "open_connection",
          "a transaction or a JDBC connection was open before it started, and may have changes or"
              + " settings");
  static final MissCause JPA_SESSION =
      create("jpa_session", "the JPA session held entities before it started");
  static final MissCause MANAGED_ENTITY =
      create(
          "managed_entity",
          "advice or a Java caller needs its return value, which the open JPA session manages");
  static final MissCause UNKNOWN_PROXY =
      create("unknown_proxy", "its bean is a proxy whose advice a hit would skip");
  static final MissCause TRACING_ID =
      create("request_state", "it depends on a trace id or a request id, which is in no key");
  static final MissCause SHARED_EXECUTOR =
      create(
          "other_thread",
          "it used another thread while another request used an unknown executor; use PulseCache.wrapExecutor");
  static final MissCause WRITE = create("write", "it sent a request other than GET or HEAD");
  static final MissCause LOSSY_ENCODING =
      create(
          "lossy_encoding",
          "advice or a Java caller needs its return value, whose JSON does not decode to an equal"
              + " value, or which contains a constant or shares a mutable part with an argument or a field");
  static final MissCause NOT_RENDERED =
      create(
          "not_rendered",
          "Spring MVC did not render its result as a response that a hit can repeat");
  static final MissCause NONDETERMINISTIC =
      new MissCause(
          "nondeterministic",
          "it called PulseCache.markUncacheable()",
          UnsavedReason.NONDETERMINISTIC);
  static final MissCause CLOCK_OR_RANDOM =
      new MissCause(
          "nondeterministic",
          "it read the wall clock or a random number, and set no expiry; measure durations with System.nanoTime()",
          UnsavedReason.NONDETERMINISTIC);
  static final MissCause FILE = create("file", "it read a file, and set no expiry");
  static final MissCause NATIVE_CODE =
      create("native_code", "it called native code, and set no expiry");
  static final MissCause ELAPSED_TIME =
      new MissCause(
          "nondeterministic",
          "it read System.nanoTime() and a shared field that may hold an earlier time, and set no expiry",
          UnsavedReason.NONDETERMINISTIC);
  static final MissCause UNREPEATED_OUTPUT =
      new MissCause(
          "nondeterministic",
          "it read System.nanoTime(), and the previous run did not have the same output",
          UnsavedReason.NONDETERMINISTIC);
  static final MissCause UNOBSERVED_METHOD =
      create(
          "shared_state",
          "it ran a method that is too long or too old for its field reads to be observed");
  static final MissCause FRAMEWORK_STATE =
      create(
          "shared_state",
          "it read a meter, run-time statistics or property sources, and set no expiry");
  static final MissCause TOO_MANY_SETTINGS =
      create(
          "shared_state",
          "its runs have read over " + FieldReads.MAX_SETTING_COUNT + " distinct properties");
  static final MissCause EXCEPTION = createError("error", "it threw an exception");

  static final MissCause NEW_INPUT =
      new MissCause(
          "new_input",
          "this or a concurrent run added an input to its key",
          UnsavedReason.NOT_REQUESTED);

  static final MissCause RARELY_REUSED =
      new MissCause(
          "rarely_reused",
          "its recent results had too few hits to pay for their tracking",
          UnsavedReason.NOT_REQUESTED);
  static final MissCause UNOBSERVED_STATE =
      new MissCause(
          "new_input",
          "it is not yet known whether the request reads what it left on its thread",
          UnsavedReason.NOT_REQUESTED);

  static MissCause createFallback(String event) {
    return createError("error", "it " + event + ", so its result may be a fallback");
  }

  static MissCause createProhibition(UnsavedReason reason) {
    String tag = toTag(reason);
    return new MissCause(tag, "its status or headers prohibit it (" + tag + ")", reason);
  }

  static MissCause createUncomparableState(String fieldName) {
    return create(
        "shared_state",
        "it read the field "
            + fieldName
            + ", whose content is being modified or has more than "
            + StateSnapshot.MAX_MUTABLE_PART_COUNT
            + " mutable parts");
  }

  static MissCause createUncomparableLibraryState(String fieldName) {
    return create(
        "shared_state",
        "it read the field "
            + fieldName
            + ", which holds a library's object whose state cannot be compared, and set no expiry");
  }

  /** An error, since an audit must not compare such a run. */
  static MissCause createChangedState(SharedField field) {
    return createError("shared_state", "the field " + field.getName() + " changed during its run");
  }

  static MissCause createSideEffect(String state) {
    return create("side_effect", "it changed " + state + ", which a hit would not do");
  }

  static MissCause create(String tag, String description) {
    return new MissCause(tag, description, UnsavedReason.UNTRACKED_INPUT);
  }

  static MissCause createError(String tag, String description) {
    return new MissCause(tag, description, UnsavedReason.ERROR);
  }

  static String toTag(Enum<?> constant) {
    return constant.name().toLowerCase(Locale.ROOT);
  }
}
