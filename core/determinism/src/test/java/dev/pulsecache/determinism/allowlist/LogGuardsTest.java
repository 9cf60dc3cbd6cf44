package dev.pulsecache.determinism.allowlist;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.lang.classfile.ClassFile;
import java.lang.classfile.CodeModel;
import java.lang.classfile.Instruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.slf4j.Logger;

class LogGuardsTest {
  static class Samples {
    int count;

    void logArguments(Logger log, List<String> names, long id) {
      if (log.isDebugEnabled()) {
        log.debug("{} {} {}", names.size(), id + 1, names.isEmpty() ? "none" : "first " + names);
        log.debug(String.format("%d", count));
      }
    }

    void logInLoop(Logger log, List<String> names) {
      for (String name : names) {
        if (count > 0 && log.isTraceEnabled()) {
          log.trace(name);
        }
      }
    }

    boolean returnLevel(Logger log) {
      return log.isDebugEnabled();
    }

    String selectText(Logger log) {
      return log.isDebugEnabled() ? "details" : "summary";
    }

    int assignVariable(Logger log, int result) {
      if (log.isDebugEnabled()) {
        log.debug("{}", ++result);
      }
      return result;
    }

    void assignField(Logger log) {
      if (log.isDebugEnabled()) {
        count = 1;
      }
    }

    void assignElement(Logger log, String[] names) {
      if (log.isDebugEnabled()) {
        names[0] = "debug";
      }
    }

    void addElement(Logger log, List<String> names) {
      if (log.isDebugEnabled()) {
        names.add("debug");
      }
    }

    void clearList(Logger log, List<String> names) {
      if (log.isDebugEnabled()) {
        names.clear();
      }
    }

    void runElseBranch(Logger log, List<String> names) {
      if (log.isDebugEnabled()) {
        log.debug("text");
      } else {
        names.clear();
      }
    }

    void skipIteration(Logger log, List<String> names, List<String> output) {
      for (String name : names) {
        if (log.isDebugEnabled()) {
          log.debug(name);
          continue;
        }
        output.add(name);
      }
    }

    void throwException(Logger log) {
      if (log.isDebugEnabled()) {
        throw new IllegalStateException();
      }
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"logArguments", "logInLoop"})
  void findsGuardOfLoggingStatements(String methodName) throws IOException {
    CodeModel body = readBody(methodName);
    List<?> instructions = body.elementStream().filter(Instruction.class::isInstance).toList();
    assertThat(LogGuards.findConditionalCalls(body).keySet().stream().map(instructions::get))
        .singleElement()
        .matches(guard -> ((InvokeInstruction) guard).name().stringValue().endsWith("Enabled"));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "returnLevel",
        "selectText",
        "assignVariable",
        "assignField",
        "assignElement",
        "addElement",
        "clearList",
        "runElseBranch",
        "skipIteration",
        "throwException"
      })
  void rejectsLevelThatCanChangeResult(String methodName) throws IOException {
    assertThat(LogGuards.findConditionalCalls(readBody(methodName))).isEmpty();
  }

  private static CodeModel readBody(String methodName) throws IOException {
    try (var file = Samples.class.getResourceAsStream("LogGuardsTest$Samples.class")) {
      return ClassFile.of().parse(file.readAllBytes()).methods().stream()
          .filter(method -> method.methodName().equalsString(methodName))
          .flatMap(method -> method.code().stream())
          .findFirst()
          .orElseThrow();
    }
  }
}
