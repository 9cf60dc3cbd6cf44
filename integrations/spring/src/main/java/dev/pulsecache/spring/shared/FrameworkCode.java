package dev.pulsecache.spring.shared;

import dev.pulsecache.determinism.ApplicationCode;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.springframework.expression.spel.SpelNode;
import org.springframework.expression.spel.ast.ConstructorReference;
import org.springframework.expression.spel.ast.TypeReference;
import org.springframework.expression.spel.standard.SpelExpression;
import org.springframework.expression.spel.support.StandardTypeLocator;

/** Tells whether an expression or a message converter can run code that no hook sees. */
final class FrameworkCode {
  /** The nodes of MyBatis's OGNL that name a class. */
  private static final Pattern OGNL_CLASS_NODE =
      Pattern.compile("org\\.apache\\.ibatis\\.ognl\\.AST(Ctor|StaticField|StaticMethod)");

  /**
   * These read a value through its methods, {@code Field.get} or a checked Jackson mapper. The
   * first three names are of base classes, which leave the rendering to the application.
   */
  private static final Pattern LISTED_CONVERTER =
      Pattern.compile(
          "org\\.springframework\\.(http\\.converter\\.(\\w+\\.)?"
              + "(Abstract|AbstractGeneric|AbstractSmart|ByteArray|Gson|String|ObjectToString"
              + "|Resource|ResourceRegion|\\w*(Jackson|KotlinSerialization|Protobuf)\\w*)"
              + "HttpMessageConverter|\\w+\\.[\\w.]*Jackson\\w*Converter)");

  private static final ClassValue<Boolean> NAMES_CLASS =
      new ClassValue<>() {
        @Override
        protected Boolean computeValue(Class<?> nodeClass) {
          return OGNL_CLASS_NODE.matcher(nodeClass.getName()).matches();
        }
      };

  private static final ClassValue<Boolean> IS_LISTED_CONVERTER =
      new ClassValue<>() {
        @Override
        protected Boolean computeValue(Class<?> type) {
          return LISTED_CONVERTER.matcher(findLibraryClass(type).getName()).matches();
        }
      };

  private FrameworkCode() {}

  /** Returns the class that must be declared for a SpEL expression or an OGNL node, or null. */
  static @Nullable Class<?> findUnlistedEvaluator(Object expression) {
    if (expression instanceof SpelExpression spel) {
      return namesClass(spel.getAST()) ? StandardTypeLocator.class : null;
    }
    return NAMES_CLASS.get(expression.getClass()) ? expression.getClass() : null;
  }

  private static boolean namesClass(SpelNode node) {
    boolean namesClass = node instanceof TypeReference || node instanceof ConstructorReference;
    for (int index = 0; !namesClass && index < node.getChildCount(); index++) {
      namesClass = namesClass(node.getChild(index));
    }
    return namesClass;
  }

  /** Returns the class that must be declared for a message converter, or null. */
  static @Nullable Class<?> findUnlistedConverter(Class<?> type) {
    return IS_LISTED_CONVERTER.get(type) ? null : findLibraryClass(type);
  }

  /** Returns {@code type} or its nearest superclass that is not the application's. */
  static Class<?> findLibraryClass(Class<?> type) {
    return ApplicationCode.contains(type) ? findLibraryClass(type.getSuperclass()) : type;
  }
}
