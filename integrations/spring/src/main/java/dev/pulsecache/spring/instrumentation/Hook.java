package dev.pulsecache.spring.instrumentation;

import java.util.List;

/** An event that the {@code Agent} reports, and the methods in which it does. */
public enum Hook {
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

  /** Passes work to another thread as a {@code ScopedTask}. */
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
      "+org/slf4j/spi/MDCAdapter get getCopyOfContextMap popByKey getCopyOfDequeByKey",
      "org/apache/logging/log4j/ThreadContext peek pop getDepth cloneStack getImmutableStack isEmpty getThreadContextMap",
      "+io/micrometer/tracing/TraceContext traceId spanId parentId",
      "brave/propagation/TraceContext traceId traceIdString spanId spanIdString",
      "io/opentelemetry/api/internal/AutoValue_ImmutableSpanContext getTraceId getSpanId"),

  /** Reads the one field that {@code KeyEncoder} omits. */
  LOGIN_TIME_READ("org/springframework/security/core/authority/FactorGrantedAuthority getIssuedAt"),

  REQUEST_ACCESS("org/springframework/web/context/request/ServletRequestAttributes getRequest"),

  /** Gets the original request, response or message from the observation of its receiver. */
  OBSERVED_REQUEST_ACCESS(
      "io/micrometer/observation/transport/ReceiverContext getCarrier",
      "io/micrometer/observation/transport/RequestReplyReceiverContext getResponse",
      "org/springframework/http/server/observation/ServerRequestObservationContext getPathPattern"),

  /** Has the new id as its argument. */
  ID_CREATION("java/util/UUID randomUUID"),

  /** The bean may read settings or a clock by code that is not the application's. */
  BEAN_CREATION(
      "org/springframework/beans/factory/support/AbstractAutowireCapableBeanFactory doCreateBean"),

  /** Has as its argument a bean that the run obtains without reading a field. */
  BEAN_LOOKUP(
      "org/springframework/context/expression/BeanFactoryResolver resolve",
      "org/springframework/context/annotation/ConfigurationClassEnhancer$BeanMethodInterceptor intercept",
      "org/springframework/beans/factory/support/CglibSubclassingInstantiationStrategy$LookupOverrideMethodInterceptor"
          + " intercept"),

  /** Follows the creation of Jackson's context for one value, which has the mapper's settings. */
  MAPPER_USE(
      "tools/jackson/databind/SerializationContext <init>",
      "tools/jackson/databind/DeserializationContext <init>",
      "com/fasterxml/jackson/databind/SerializerProvider <init>",
      "com/fasterxml/jackson/databind/DeserializationContext <init>"),

  /** Follows each change of a framework's object that the starter accepts in a shared field. */
  CLIENT_CHANGE(
      "org/springframework/jdbc/support/JdbcAccessor set*",
      "org/springframework/jdbc/core/JdbcTemplate set*",
      "org/springframework/jdbc/core/BeanPropertyRowMapper set*",
      "org/springframework/jdbc/core/SingleColumnRowMapper set*",
      "org/springframework/core/convert/support/GenericConversionService invalidateCache",
      "org/springframework/transaction/support/DefaultTransactionDefinition set*",
      "org/springframework/transaction/support/TransactionTemplate set*",
      "org/springframework/context/support/MessageSourceSupport set*",
      "org/springframework/context/support/DelegatingMessageSource set*",
      "org/springframework/context/support/AbstractMessageSource set*",
      "org/springframework/context/support/AbstractResourceBasedMessageSource set* add*",
      "org/springframework/context/support/ReloadableResourceBundleMessageSource set* clearCache",
      "org/apache/ibatis/session/Configuration set* addInterceptor"),

  /**
   * Has the class of a lambda or a method reference as its argument, before any instance exists.
   */
  LAMBDA_DEFINITION("java/lang/invoke/InnerClassLambdaMetafactory spinInnerClass"),

  /** Starts an instance method of one of the {@link Plugins}. */
  PLUGIN_CALL("?"),

  /** Reads the setting that the argument names. */
  SETTING_READ(
      "java/lang/System getProperty",
      "org/springframework/core/env/AbstractEnvironment getProperty getRequiredProperty containsProperty"
          + " resolvePlaceholders resolveRequiredPlaceholders"),

  /** Starts a request, which a cache inside the client may answer without any I/O. */
  CLIENT_REQUEST(
      "org/springframework/web/client/DefaultRestClient$DefaultRequestBodyUriSpec exchangeInternal",
      "*/springframework/web/client/RestTemplate doExecute",
      "org/springframework/web/reactive/function/client/ExchangeFunctions$DefaultExchangeFunction exchange",
      "feign/SynchronousMethodHandler executeAndDecode"),

  /** Precedes each return of those methods. */
  CLIENT_RESPONSE,

  /** Resolves the placeholders of the argument, such as a request parameter's default value. */
  VALUE_RESOLUTION(
      "org/springframework/beans/factory/support/AbstractBeanFactory resolveEmbeddedValue"),

  /** A library reads the field of the argument, such as for a serializer or a statement. */
  FIELD_READ(
      "java/lang/reflect/Field get getBoolean getByte getChar getShort getInt getLong getFloat getDouble"),

  /** Follows the assignment to the field of the argument. */
  FIELD_WRITE(
      "java/lang/reflect/Field set setBoolean setByte setChar setShort setInt setLong setFloat setDouble"),

  /** A message converter renders a value, by whatever means its library has. */
  BODY_CONVERSION(
      "org/springframework/http/converter/AbstractHttpMessageConverter write",
      "org/springframework/http/converter/AbstractGenericHttpMessageConverter write",
      "org/springframework/http/converter/AbstractSmartHttpMessageConverter write"),

  /** Precedes each evaluation, also one that is compiled or that reuses an earlier look-up. */
  EXPRESSION_EVALUATION(
      "org/springframework/expression/spel/standard/SpelExpression getValue",
      "org/apache/ibatis/ognl/SimpleNode evaluateGetValueBody"),

  /** Runs a constraint that reads the clock. */
  DECLARED_CODE(
      "*/constraintvalidators/bv/time/AbstractInstantBasedTimeValidator isValid",
      "*/constraintvalidators/bv/time/AbstractEpochBasedTimeValidator isValid",
      "*/constraintvalidators/bv/time/AbstractJavaTimeValidator isValid"),

  /** A hit in these caches replaces a query or call, and so hides its dependencies. */
  CACHE_READ(
      "org/springframework/cache/interceptor/CacheAspectSupport findInCaches executeSynchronized",
      "+org/springframework/cache/Cache get retrieve putIfAbsent getNativeCache",
      "+org/springframework/cache/support/AbstractValueAdaptingCache get retrieve putIfAbsent getNativeCache",
      "+javax/cache/Cache get getAll containsKey invoke invokeAll iterator",
      "+com/github/benmanes/caffeine/cache/Cache get getAll getIfPresent getAllPresent asMap",
      "+com/github/benmanes/caffeine/cache/LoadingCache get getAll",
      "+com/github/benmanes/caffeine/cache/AsyncCache get getAll getIfPresent asMap",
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

  /**
   * Each is an internal class name and method names. In the former, a leading * matches any prefix,
   * and a leading + selects the direct subtypes, and ? stands for all {@link Plugins}. A method
   * name with a parameter list selects one overload, and a trailing * matches any suffix.
   */
  @SuppressWarnings("ImmutableEnumChecker") // The list is unmodifiable.
  final List<String> targets;

  Hook(String... targets) {
    this.targets = List.of(targets);
  }
}
