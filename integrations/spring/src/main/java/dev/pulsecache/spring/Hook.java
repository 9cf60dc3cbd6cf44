package dev.pulsecache.spring;

import java.util.List;
import java.util.stream.Stream;

/** An event that the {@link Agent} reports, and the methods in which it does. */
enum Hook {
  /** Native Netty transports bypass the JDK's sockets. Every other pure Java client uses them. */
  NETWORK_IO(
      "sun/nio/ch/NioSocketImpl connect read write",
      "sun/nio/ch/SocketChannelImpl connect read write blockingConnect blockingRead blockingWriteFully",
      "sun/nio/ch/DatagramChannelImpl send receive read write blockingSend blockingReceive",
      "sun/nio/ch/AsynchronousSocketChannelImpl connect read write",
      "java/net/InetAddress getAddressesFromNameService",
      "java/lang/ProcessImpl start",
      "*/channel/DefaultChannelPipeline fireChannelRead",
      "*/channel/DefaultChannelPipeline$HeadContext connect write"),

  /** Passes work to another thread as a {@link ScopedTask}. */
  TASK_SUBMISSION(
      "java/lang/Thread start",
      "java/lang/VirtualThread start",
      "java/util/concurrent/ThreadPoolExecutor execute",
      "java/util/concurrent/ScheduledThreadPoolExecutor delayedExecute",
      "java/util/concurrent/ForkJoinPool poolSubmit externalSubmit scheduleDelayedTask",
      "java/util/concurrent/ForkJoinTask fork"),

  /** Precedes the call of the task in these methods, and has that task as its argument. */
  TASK_START(
      "java/lang/Thread runWith",
      "java/util/concurrent/ThreadPoolExecutor runWorker",
      "java/util/concurrent/ForkJoinTask doExec"),

  /** Also follows that call. An exception of any other task ends its thread. */
  TASK_END("java/util/concurrent/ForkJoinTask trySetException"),

  /** Passes work to a thread that cannot know for whom it works. */
  MESSAGE_SEND(
      "java/util/concurrent/ArrayBlockingQueue offer put",
      "java/util/concurrent/LinkedBlockingQueue offer put",
      "java/util/concurrent/LinkedBlockingDeque offerFirst offerLast putFirst putLast",
      "java/util/concurrent/LinkedTransferQueue add offer put transfer tryTransfer",
      "java/util/concurrent/PriorityBlockingQueue offer",
      "java/util/concurrent/SynchronousQueue offer put",
      "java/util/concurrent/CompletableFuture completeOnTimeout",
      "java/util/concurrent/CompletableFuture$DelayedExecutor execute",
      "java/util/Timer sched",
      "kotlinx/coroutines/scheduling/CoroutineScheduler dispatch",
      "kotlinx/coroutines/internal/LimitedDispatcher dispatch dispatchYield",
      "*/util/concurrent/SingleThreadEventExecutor execute"),

  /** Receives the result of a task. */
  RESULT_WAIT(
      "java/util/concurrent/CompletableFuture get getNow join resultNow",
      "java/util/concurrent/FutureTask get resultNow",
      "java/util/concurrent/CountDownLatch await"),

  /** Makes the receiver, or each element of the argument, the source of another future. */
  FUTURE_CHAINING(
      "java/util/concurrent/CompletableFuture newIncompleteFuture toCompletableFuture allOf anyOf"),

  /** Like a future, a hot publisher delivers what was computed for another subscriber. */
  PUBLISHER_CREATION(listHotPublisherTargets("<init>")),

  PUBLISHER_SUBSCRIPTION(listHotPublisherTargets("subscribe subscribeOrReturn block")),

  FUTURE_CREATION(
      "java/util/concurrent/CompletableFuture <init>",
      "java/util/concurrent/FutureTask <init>",
      "java/util/concurrent/CountDownLatch <init>"),

  /** Precedes the assignment of the result, and so the return of every waiter. */
  FUTURE_COMPLETION(
      "java/util/concurrent/CompletableFuture internalComplete completeNull completeValue"
          + " completeThrowable completeRelay obtrudeValue obtrudeException",
      "java/util/concurrent/FutureTask set setException cancel",
      "java/util/concurrent/CountDownLatch countDown"),

  /** Every wait with a timeout blocks in these. The argument is that timeout. */
  TIMED_WAIT_START("java/util/concurrent/locks/LockSupport parkNanos", "java/lang/Object wait"),

  /** Precedes each return of those methods. */
  TIMED_WAIT_END,

  /** May receive data from another thread. */
  THREAD_EXCHANGE(
      "java/lang/Object wait",
      "java/lang/Thread join sleep",
      "java/util/concurrent/locks/LockSupport park parkNanos parkUntil",
      "java/util/concurrent/ForkJoinTask get join invoke invokeAll resultNow",
      "java/util/concurrent/Semaphore acquire acquireUninterruptibly",
      "java/util/concurrent/ArrayBlockingQueue take poll",
      "java/util/concurrent/LinkedBlockingQueue take poll",
      "java/util/concurrent/LinkedBlockingDeque takeFirst pollFirst",
      "java/util/concurrent/LinkedTransferQueue take poll",
      "java/util/concurrent/SynchronousQueue take poll"),

  /** Outside the frameworks, these implement a scheduler or a future that has no other hook. */
  THREAD_SIGNAL(
      "java/lang/Object wait",
      "java/util/concurrent/locks/LockSupport park parkNanos parkUntil unpark"),

  THREAD_LOCAL_READ("java/lang/ThreadLocal get"),
  THREAD_LOCAL_WRITE("java/lang/ThreadLocal set remove"),
  SCOPED_VALUE_READ("java/lang/ScopedValue get isBound orElse orElseThrow"),

  /** Precedes the application's calls of {@code Thread.currentThread}. */
  CURRENT_THREAD_READ,

  /** Precedes the application's calls of {@code Thread.threadId} and {@code getId}. */
  THREAD_ID_READ,

  /**
   * Precedes the application's calls of {@code Thread.setName} and {@code setContextClassLoader}.
   */
  THREAD_WRITE,

  /** Reads the entry that the argument names, or else all entries. */
  MDC_READ(
      "org/slf4j/MDC get getCopyOfContextMap getMDCAdapter",
      "org/apache/logging/log4j/ThreadContext get containsKey getContext getImmutableContext"),

  /** Tracers never call these for their own purposes. */
  BAGGAGE_READ(
      "io/opentelemetry/api/baggage/ImmutableBaggage getEntryValue getEntry",
      "io/micrometer/tracing/otel/bridge/OtelBaggageInScope get",
      "io/micrometer/tracing/otel/bridge/OtelBaggageManager getAllBaggage getBaggage",
      "brave/baggage/BaggageField getValue() getAllValues()",
      "io/micrometer/tracing/brave/bridge/BraveBaggageInScope get",
      "io/micrometer/tracing/brave/bridge/BraveBaggageManager getAllBaggage"),

  /** Every other accessor of baggage. Tracers call these too, so the caller decides. */
  SHARED_BAGGAGE_READ(
      "io/opentelemetry/api/internal/ImmutableKeyValuePairs asMap forEach size isEmpty toString",
      "brave/baggage/BaggageField getValue getAllValues"),

  /** The argument is a key, which a tracer or the application owns. */
  TRACE_CONTEXT_READ("io/opentelemetry/context/ArrayBasedContext get"),

  /** A filter may have stored a tenant there. Tracers call these too, so the caller decides. */
  TRACE_ATTRIBUTE_READ(
      "io/opentelemetry/sdk/trace/SdkSpan getAttribute getAttributes toSpanData",
      "io/micrometer/observation/Observation$Context get getRequired getOrDefault containsKey"
          + " computeIfAbsent getAllKeyValues getLowCardinalityKeyValue getLowCardinalityKeyValues"
          + " getHighCardinalityKeyValue getHighCardinalityKeyValues"),

  /** Reads a trace id or logging context that is in no key. The caller decides, as above. */
  DIAGNOSTIC_CONTEXT_READ(
      "org/slf4j/MDC popByKey getCopyOfDequeByKey",
      "+org/slf4j/spi/MDCAdapter get getCopyOfContextMap getPropertyMap popByKey getCopyOfDequeByKey",
      "org/apache/logging/log4j/ThreadContext peek pop getDepth cloneStack getImmutableStack isEmpty getThreadContextMap",
      "+io/micrometer/tracing/TraceContext traceId spanId parentId",
      "brave/propagation/TraceContext traceId traceIdString spanId spanIdString",
      "io/opentelemetry/api/internal/AutoValue_ImmutableSpanContext getTraceId getSpanId"),

  /** Reads the one field that {@link KeyEncoder} omits. */
  LOGIN_TIME_READ("org/springframework/security/core/authority/FactorGrantedAuthority getIssuedAt"),

  REQUEST_ACCESS("org/springframework/web/context/request/ServletRequestAttributes getRequest"),

  /** Gets the original request, response or message from the observation of its receiver. */
  OBSERVED_REQUEST_ACCESS(
      "io/micrometer/observation/transport/ReceiverContext getCarrier",
      "io/micrometer/observation/transport/RequestReplyReceiverContext getResponse",
      "org/springframework/http/server/observation/ServerRequestObservationContext getPathPattern"),

  /** Reads the wall clock or a random number. */
  VOLATILE_READ(
      "java/time/Clock currentInstant",
      "java/time/Clock$SystemClock millis",
      "java/time/Clock$SystemInstantSource millis",
      "java/util/Date <init>()",
      "java/util/GregorianCalendar <init>() <init>(TimeZone,Locale)",
      "java/util/Calendar getInstance",
      "+io/micrometer/core/instrument/Clock wallTime monotonicTime",
      "org/apache/commons/lang3/time/StopWatch getStartInstant getStartTime getStopInstant getStopTime",
      "reactor/core/scheduler/Scheduler now",
      "java/util/Random next nextGaussian",
      "java/util/SplittableRandom nextSeed",
      "*MixRandom nextInt nextLong",
      "jdk/internal/random/L64X128StarStarRandom nextLong",
      "jdk/internal/random/Xoroshiro128PlusPlus nextLong",
      "jdk/internal/random/Xoshiro256PlusPlus nextLong",
      "java/util/random/RandomGenerator of getDefault",
      "java/util/concurrent/ThreadLocalRandom nextSeed",
      "java/security/SecureRandom nextBytes generateSeed"),

  /** Has the new id as its argument. */
  ID_CREATION("java/util/UUID randomUUID"),

  /**
   * Precedes each call of the native {@code System.currentTimeMillis} outside the frameworks. The
   * argument is the name of the calling class, or null for a method reference.
   */
  SYSTEM_TIME_READ,

  /** Precedes the application's calls of {@code System.nanoTime}, and those of stopwatches. */
  MONOTONIC_TIME_READ(
      "com/google/common/base/Stopwatch elapsedNanos",
      "org/apache/commons/lang3/time/StopWatch getNanoTime split",
      "org/springframework/util/StopWatch stop"),

  /** Precedes each foreign function, and the application's calls of its own native methods. */
  NATIVE_CALL("jdk/internal/foreign/abi/SharedUtils checkSymbol"),

  /** Has the object, or the class of a static field, and the field's name as its arguments. */
  FIELD_READ,

  /** Follows an assignment, with the same arguments. */
  FIELD_WRITE,

  /** Precedes and follows a call that may remove or replace a part of its receiver's content. */
  CONTENT_WRITE,

  /**
   * Follows such a call instead. The argument is an array of two values, which differ after a
   * change.
   */
  CONTENT_REPLACEMENT,

  /**
   * Links a method reference to such a call. The arguments are the caller's lookup, and an array of
   * the call site's type and the target.
   */
  WRITER_LINKAGE,

  /** Has the bean as its argument. Lambdas of {@code @Bean} methods pass their parameters too. */
  BEAN_LOOKUP(
      "org/springframework/beans/factory/support/AbstractBeanFactory doGetBean",
      "*DefaultListableBeanFactory$DependencyObjectProvider getObject getIfAvailable getIfUnique"),

  /** Reads the setting that the argument names, or else all system properties. */
  SETTING_READ(
      "java/lang/System getProperty getProperties",
      "+jakarta/servlet/ServletContext getAttribute",
      "org/springframework/beans/factory/support/AbstractBeanFactory resolveEmbeddedValue",
      "org/springframework/core/env/AbstractEnvironment getProperty getRequiredProperty containsProperty"
          + " resolvePlaceholders resolveRequiredPlaceholders getSystemProperties"),

  /** Precedes the application's calls that {@link VerifiedClasses#isStateGetter} matches. */
  FRAMEWORK_STATE_READ,

  /** This returns a bundle once for each locale, or on each use if bundles expire. */
  BUNDLE_LOAD("org/springframework/context/support/ResourceBundleMessageSource doGetBundle"),

  /** Starts a method of the application that is too long or too old for the hooks above. */
  UNOBSERVED_METHOD,

  FILE_READ(
      "java/io/File exists isFile isDirectory length lastModified normalizedList",
      "java/io/FileInputStream open",
      "java/io/RandomAccessFile open",
      "java/nio/channels/FileChannel open",
      "java/nio/channels/AsynchronousFileChannel open",
      "java/nio/file/Files newInputStream newByteChannel newDirectoryStream readAttributes"
          + " readSymbolicLink exists notExists isDirectory isRegularFile isReadable"),

  /** A hit in these caches replaces a query or call, and so hides its dependencies. */
  CACHE_READ(
      "org/springframework/cache/interceptor/CacheAspectSupport findInCaches executeSynchronized",
      "+org/springframework/cache/Cache get retrieve putIfAbsent getNativeCache",
      "+org/springframework/cache/support/AbstractValueAdaptingCache get retrieve putIfAbsent getNativeCache",
      "+javax/cache/Cache get getAll containsKey invoke invokeAll iterator",
      "+com/github/benmanes/caffeine/cache/Cache get getAll getIfPresent getAllPresent asMap",
      "+com/github/benmanes/caffeine/cache/LoadingCache get getAll",
      "+com/github/benmanes/caffeine/cache/AsyncCache get getAll getIfPresent asMap",
      "+com/github/benmanes/caffeine/cache/LocalCache " + Hook.MAP_READERS,
      "*LocalCache$KeySetView " + Hook.VIEW_READERS,
      "*LocalCache$ValuesView " + Hook.VIEW_READERS,
      "*LocalCache$EntrySetView " + Hook.VIEW_READERS,
      "com/google/common/cache/LocalCache " + Hook.MAP_READERS,
      "com/google/common/cache/LocalCache$HashIterator hasNext",
      "com/google/common/base/Suppliers$ExpiringMemoizingSupplier get",
      "+com/google/common/cache/Cache get getIfPresent getAllPresent asMap",
      "+com/google/common/cache/LoadingCache get getAll",
      "org/apache/ibatis/cache/TransactionalCacheManager getObject",
      "org/hibernate/cache/spi/support/AbstractCachedDomainDataAccess get",
      "org/hibernate/cache/spi/support/AbstractReadWriteAccess get",
      "org/hibernate/cache/spi/support/DirectAccessRegionTemplate getFromCache"),

  /** Has the method's result as its argument. False or null is a refusal without an exception. */
  STATUS_CHECK(
      "java/lang/Thread join",
      "java/util/concurrent/ThreadPoolExecutor awaitTermination isTerminated",
      "java/util/concurrent/ThreadPerTaskExecutor awaitTermination isTerminated",
      "java/util/concurrent/Executors$DelegatedExecutorService awaitTermination isTerminated",
      "java/util/concurrent/ForkJoinPool awaitTermination awaitQuiescence isTerminated",
      "java/util/concurrent/CompletableFuture isDone state",
      "java/util/concurrent/FutureTask isDone state",
      "java/util/concurrent/ForkJoinTask isDone state",
      "java/util/concurrent/CountDownLatch await",
      "java/util/concurrent/Semaphore tryAcquire",
      "java/util/concurrent/locks/ReentrantLock tryLock",
      "java/util/concurrent/locks/ReentrantReadWriteLock$ReadLock tryLock",
      "java/util/concurrent/locks/ReentrantReadWriteLock$WriteLock tryLock",
      "java/util/concurrent/ArrayBlockingQueue poll",
      "java/util/concurrent/LinkedBlockingQueue poll",
      "java/util/concurrent/LinkedBlockingDeque poll pollFirst",
      "java/util/concurrent/LinkedTransferQueue poll",
      "java/util/concurrent/SynchronousQueue poll",
      "java/util/concurrent/ExecutorCompletionService poll",
      "com/google/common/util/concurrent/RateLimiter tryAcquire",
      "+io/github/resilience4j/circuitbreaker/CircuitBreaker tryAcquirePermission getState",
      "+io/github/resilience4j/ratelimiter/RateLimiter acquirePermission",
      "io/lettuce/core/RedisChannelHandler isOpen"),

  /** Returns its argument in place of the result of an incomplete future. */
  FUTURE_POLL("java/util/concurrent/CompletableFuture getNow"),

  /** A fallback after a refusal or a timeout has no I/O that would reveal it. */
  EXCEPTION_CREATION("java/lang/Throwable <init>");

  private static final String MAP_READERS =
      "get getOrDefault getIfPresent containsKey containsValue compute computeIfAbsent"
          + " computeIfPresent merge putIfAbsent keySet values entrySet forEach size isEmpty";
  private static final String VIEW_READERS = "contains forEach iterator spliterator toArray";

  /**
   * Each is an internal class name and method names. In the former, a leading * matches any prefix,
   * and a leading + selects the direct subtypes. A method name with a parameter list selects one
   * overload.
   */
  @SuppressWarnings("ImmutableEnumChecker") // The list is unmodifiable.
  final List<String> targets;

  Hook(String... targets) {
    this.targets = List.of(targets);
  }

  private static String[] listHotPublisherTargets(String methodNames) {
    return Stream.of(
            "MonoCacheTime",
            "MonoCacheInvalidateIf",
            "MonoCacheInvalidateWhen",
            "DirectProcessor",
            "EmitterProcessor",
            "NextProcessor",
            "ReplayProcessor",
            "UnicastProcessor",
            "FluxReplay",
            "FluxPublish",
            "SinkManyReplayProcessor",
            "SinkManyEmitterProcessor",
            "SinkManyBestEffort",
            "SinkManyUnicast",
            "SinkManyUnicastNoBackpressure",
            "SinkEmptyMulticast",
            "SinkOneMulticast")
        .map(name -> "reactor/core/publisher/" + name + " " + methodNames)
        .toArray(String[]::new);
  }
}
