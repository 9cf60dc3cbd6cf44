package dev.pulsecache.bench.multihost;

import picocli.CommandLine.Command;

/** {@code pulse multihost}. */
@Command(
    name = "multihost",
    description = "Runs a benchmark on several hosts, with several load generators.",
    subcommands = {
      PlaceCommand.class,
      ServeCommand.class,
      CoordinateCommand.class,
      GenerateCommand.class
    })
public final class MultihostCommand {}
