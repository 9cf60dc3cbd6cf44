package dev.pulsecache.launcher;

/** The main class of a production process. Takes {@code --config FILE --id ID}. */
public final class ProcessMain {
  private ProcessMain() {}

  public static void main(String[] arguments) {
    ProcessRunner.runMain(arguments, (_, _) -> ProcessOptions.DEFAULT);
  }
}
