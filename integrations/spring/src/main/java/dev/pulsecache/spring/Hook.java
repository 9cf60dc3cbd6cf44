package dev.pulsecache.spring;

import java.util.List;

/** An event that the {@link Agent} reports, and the methods at whose entry it does. */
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

  /** Passes work to another thread, or receives a result from one. */
  THREAD_EXCHANGE(
      "java/lang/Object wait",
      "java/lang/Thread join sleep",
      "java/util/concurrent/locks/LockSupport park parkNanos parkUntil",
      "java/util/concurrent/CompletableFuture get getNow join resultNow",
      "java/util/concurrent/FutureTask get resultNow",
      "java/util/concurrent/ForkJoinTask get join invoke invokeAll resultNow",
      "java/util/concurrent/CountDownLatch await",
      "java/util/concurrent/Semaphore acquire acquireUninterruptibly",
      "java/util/concurrent/ArrayBlockingQueue take poll",
      "java/util/concurrent/LinkedBlockingQueue take poll",
      "java/util/concurrent/LinkedBlockingDeque takeFirst pollFirst",
      "java/util/concurrent/LinkedTransferQueue take poll",
      "java/util/concurrent/SynchronousQueue take poll",
      "java/util/concurrent/ThreadPoolExecutor execute",
      "java/util/concurrent/ScheduledThreadPoolExecutor schedule",
      "*/util/concurrent/SingleThreadEventExecutor execute"),

  /** A new thread copies inheritable thread-locals without reading them. */
  THREAD_CREATION("java/lang/ThreadLocal createInheritedMap"),

  THREAD_LOCAL_READ("java/lang/ThreadLocal get"),
  THREAD_LOCAL_WRITE("java/lang/ThreadLocal set remove"),
  SCOPED_VALUE_READ("java/lang/ScopedValue get isBound orElse orElseThrow"),

  /** Reports the first argument. Loggers read the whole map by another method. */
  MDC_READ("org/slf4j/MDC get", "org/apache/logging/log4j/ThreadContext get"),

  /** Brave itself reads fields with the overloads that take a context. */
  BAGGAGE_READ(
      "io/opentelemetry/api/baggage/ImmutableBaggage getEntryValue getEntry",
      "io/micrometer/tracing/otel/bridge/OtelBaggageInScope get",
      "io/micrometer/tracing/otel/bridge/OtelBaggageManager getAllBaggage getBaggage",
      "brave/baggage/BaggageField getValue() getAllValues()",
      "io/micrometer/tracing/brave/bridge/BraveBaggageInScope get"),

  /** A hit in these caches replaces a query or call, and so hides its dependencies. */
  CACHE_READ(
      "org/springframework/cache/interceptor/CacheAspectSupport findInCaches",
      "org/springframework/cache/support/AbstractValueAdaptingCache get",
      "org/hibernate/cache/spi/support/AbstractCachedDomainDataAccess get",
      "org/hibernate/cache/spi/support/AbstractReadWriteAccess get",
      "org/hibernate/cache/spi/support/DirectAccessRegionTemplate getFromCache"),

  /** A fallback after such a refusal has no I/O that would reveal it. */
  CALL_REFUSAL(
      "io/github/resilience4j/circuitbreaker/CallNotPermittedException <init>",
      "io/github/resilience4j/bulkhead/BulkheadFullException <init>",
      "io/github/resilience4j/ratelimiter/RequestNotPermitted <init>",
      "java/util/concurrent/RejectedExecutionException <init>");

  /**
   * Each is an internal class name, in which a leading * matches any prefix, and method names. A
   * name that ends with () excludes overloads with parameters.
   */
  @SuppressWarnings("ImmutableEnumChecker") // The list is unmodifiable.
  final List<String> targets;

  Hook(String... targets) {
    this.targets = List.of(targets);
  }
}
