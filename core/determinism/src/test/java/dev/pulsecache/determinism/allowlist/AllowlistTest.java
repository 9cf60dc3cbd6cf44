package dev.pulsecache.determinism.allowlist;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class AllowlistTest {
  private static final Allowlist HANDLER_ALLOWLIST = Allowlist.load(Profile.JAVA_HANDLER);
  private static final Allowlist SPRING_ALLOWLIST = Allowlist.load(Profile.SPRING);
  private static final String OWN_CLASS = "dev/pulsecache/determinism/allowlist/AllowlistTest";
  private static final ClassHierarchy HIERARCHY =
      new ClassHierarchy(
          AllowlistTest.class.getClassLoader(),
          name -> name.startsWith(AllowlistTest.class.getName()));

  static class NameList extends ArrayList<String> {
    int countNames() {
      return size();
    }
  }

  static class Generator extends Random {}

  /** {@code reference} is an owner, a name and a descriptor, separated by spaces. */
  private static String findUnlistedMember(Allowlist allowlist, String reference) {
    String[] parts = reference.split(" ", -1);
    return allowlist.findUnlistedMember(parts[0], parts[1], parts[2], HIERARCHY);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "java/util/Date <init> (J)V",
        "java/time/Instant now (Ljava/time/Clock;)Ljava/time/Instant;",
        "java/util/Random <init> (J)V",
        "java/sql/Connection setSchema (Ljava/lang/String;)V",
        "java/util/Currency getCurrencyCode ()Ljava/lang/String;",
        "java/lang/StringBuilder length ()I",
        "java/util/LinkedHashMap get (Ljava/lang/Object;)Ljava/lang/Object;",
        "java/util/List hashCode ()I",
        "java/util/Date compareTo (Ljava/util/Date;)I",
        "java/util/EnumMap put (Ljava/lang/Enum;Ljava/lang/Object;)Ljava/lang/Object;",
        "java/util/stream/IntStream iterator ()Ljava/util/PrimitiveIterator$OfInt;",
        "java/lang/IllegalStateException getMessage ()Ljava/lang/String;",
        "java/math/RoundingMode HALF_UP Ljava/math/RoundingMode;",
        "java/math/RoundingMode values ()[Ljava/math/RoundingMode;",
        "[I clone ()Ljava/lang/Object;",
        "kotlin/collections/CollectionsKt first (Ljava/util/List;)Ljava/lang/Object;",
        "com/google/common/collect/ImmutableList$Builder build ()Lcom/google/common/collect/ImmutableList;",
        "tools/jackson/databind/json/JsonMapper readTree (Ljava/lang/String;)Ltools/jackson/databind/JsonNode;",
        OWN_CLASS + "$NameList countNames ()I",
        OWN_CLASS + "$NameList size ()I"
      })
  void permitsDeterministicMember(String reference) {
    assertThat(findUnlistedMember(HANDLER_ALLOWLIST, reference)).isNull();
    assertThat(findUnlistedMember(SPRING_ALLOWLIST, reference)).isNull();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "java/util/Date <init> ()V",
        "java/time/Instant now ()Ljava/time/Instant;",
        "java/time/LocalDate now (Ljava/time/ZoneId;)Ljava/time/LocalDate;",
        "java/time/Clock systemUTC ()Ljava/time/Clock;",
        "java/util/Calendar getInstance ()Ljava/util/Calendar;",
        "java/text/SimpleDateFormat parse (Ljava/lang/String;)Ljava/util/Date;",
        "java/util/Currency getInstance (Ljava/util/Locale;)Ljava/util/Currency;",
        "java/util/Random <init> ()V",
        "java/security/SecureRandom <init> ([B)V",
        "java/util/Collections shuffle (Ljava/util/List;)V",
        "java/lang/System identityHashCode (Ljava/lang/Object;)I",
        "java/lang/System in Ljava/io/InputStream;",
        "java/lang/Exception getStackTrace ()[Ljava/lang/StackTraceElement;",
        "java/lang/Exception printStackTrace (Ljava/io/PrintWriter;)V",
        "java/util/WeakHashMap <init> ()V",
        "java/lang/ref/WeakReference get ()Ljava/lang/Object;",
        "java/util/Locale setDefault (Ljava/util/Locale;)V",
        "java/io/PrintWriter <init> (Ljava/lang/String;)V",
        "java/util/concurrent/TimeUnit sleep (J)V",
        "org/slf4j/Logger isDebugEnabled ()Z",
        "io/micrometer/core/instrument/Counter count ()D",
        "kotlin/collections/CollectionsKt shuffled (Ljava/lang/Iterable;)Ljava/util/List;",
        "tools/jackson/databind/json/JsonMapper readTree (Ljava/io/File;)Ltools/jackson/databind/JsonNode;",
        "com/fasterxml/jackson/databind/ObjectMapper readTree (Ljava/net/URL;)Lcom/fasterxml/jackson/databind/JsonNode;",
        "com/acme/MissingClass run ()V"
      })
  void refusesUntrackedInput(String reference) {
    assertThat(findUnlistedMember(HANDLER_ALLOWLIST, reference)).isNotNull();
    assertThat(findUnlistedMember(SPRING_ALLOWLIST, reference)).isNotNull();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "java/lang/ThreadLocal get ()Ljava/lang/Object;",
        "java/util/List parallelStream ()Ljava/util/stream/Stream;",
        "java/util/stream/IntStream parallel ()Ljava/util/stream/IntStream;",
        "java/util/concurrent/CompletableFuture join ()Ljava/lang/Object;",
        "java/lang/Integer getInteger (Ljava/lang/String;)Ljava/lang/Integer;",
        "javax/sql/DataSource getConnection ()Ljava/sql/Connection;"
      })
  void permitsMemberOnlyWhereItIsTracked(String reference) {
    assertThat(findUnlistedMember(HANDLER_ALLOWLIST, reference)).isNotNull();
    assertThat(findUnlistedMember(SPRING_ALLOWLIST, reference)).isNull();
  }

  @Test
  void namesMemberAsItsDeclarationDoes() {
    assertThat(findUnlistedMember(HANDLER_ALLOWLIST, "java/util/Date <init> ()V"))
        .isEqualTo("java.util.Date.new");
    assertThat(findUnlistedMember(HANDLER_ALLOWLIST, OWN_CLASS + "$Generator setSeed (J)V"))
        .isEqualTo("java.util.Random.setSeed");
  }
}
