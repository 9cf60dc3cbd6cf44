package dev.pulsecache.store.term;

import io.netty.util.internal.SystemPropertyUtil;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.Scanner;
import java.util.function.UnaryOperator;

// These are top-level classes, because nested ones refer to each other.

final class PlanReader {
  static String getPlan() {
    return PlanConstants.PLAN;
  }
}

final class PlanConstants {
  static final String PLAN = System.getProperty("shop.default-plan", "free");
  static final String PATH = System.getenv("PATH");
}

final class BranchReader {
  static String getPlan(boolean isTrial) {
    return System.getProperty(isTrial ? "shop.trial-plan" : "shop.default-plan");
  }
}

final class ReferenceReader {
  static final UnaryOperator<String> LOOKUP = System::getenv;
}

final class PlanFileReader {
  static String getPlan() throws IOException {
    try (var scanner = new Scanner(Path.of("plan.txt"), StandardCharsets.UTF_8)) {
      return scanner.next();
    }
  }
}

final class LibraryReader {
  static final String PLAN = SystemPropertyUtil.get("shop.default-plan");
}
