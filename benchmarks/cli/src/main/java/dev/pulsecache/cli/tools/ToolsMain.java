package dev.pulsecache.cli.tools;

import dev.pulsecache.bench.BenchCommand;
import dev.pulsecache.bench.CheckCommand;
import dev.pulsecache.bench.CompareFaultsCommand;
import dev.pulsecache.bench.ReportCommand;
import dev.pulsecache.bench.multihost.MultihostCommand;
import dev.pulsecache.cli.PulseCommand;
import dev.pulsecache.cli.demo.DemoCommand;

/** The entry point of {@code bin/pulse} in an installation that has the tools. */
public final class ToolsMain {
  private ToolsMain() {}

  public static void main(String[] arguments) {
    PulseCommand.runMain(
        arguments,
        new WorkloadUpCommand(),
        new WorkloadDownCommand(),
        new WorkloadValidateCommand(),
        new DemoCommand(),
        new BenchCommand(),
        new CompareFaultsCommand(),
        new CheckCommand(),
        new ReportCommand(),
        new MultihostCommand());
  }
}
