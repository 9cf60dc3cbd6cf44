# Cluster files and the local launcher

## Reading YAML

A user should see every mistake of a file at once, each with its line. Binding to records with Jackson stops at the first
mistake and has no positions for checks that run after binding, so it was rejected without being built. The reader makes a tree
with positions from SnakeYAML's events. A conversion that fails records the mistake and returns a placeholder, and any field that
the decoder never requested is unknown. No separate schema can therefore disagree with the decoder.

The launcher must also write cluster files. `ClusterFile` edits the document and decodes it again, so a new setting needs no
writer. The cost is a second parse, which only the launcher pays.

Sixty generated variants of a cluster file and a workload (encodings, line endings, indentation, scripts) found one wrong output:
names printed as `?` in an ASCII locale, now fixed. One weak message remains: a no-break space after a key gives the parser's
"mapping values are not allowed here" for the next line.

## Ports

All addresses must be in the cluster file before any process starts, and must stay free while a process restarts. Binding port 0
and closing it fails both needs, because outgoing connections use the same range. Launchers instead share one cursor in a locked
file and probe each port.

The first version assumed Linux's default ephemeral range and allocated from 10000 to 32767. On machines whose range was 16384 to
32767, six of eight starts of a 59-process cluster failed with "Address already in use". The allocator now reads the range
(`6ca7ee8`), and none of the following starts on those machines failed.

## Process identity and lifetime

A pid file also holds the boot id and the start time in ticks, so a reused pid is never signalled. `ProcessHandle`'s start instant
derives from the wall clock, which fault tests step.

A shutdown hook cannot stop the processes of a benchmark that receives SIGKILL. Each owned process therefore halts when the pipe
on its standard input closes. A stopped process cannot notice that, so the hook remains as well.

## Building on demand

Running from `target/` would let any Maven command replace the jars of a running cluster. `bin/build-cli` hashes the sources and
builds a copy into a directory named by that hash. Every change then costs a full build rather than an incremental one.

## Data directories

Renaming a project made `pulse up` recreate the old absolute paths and serve an empty store, and `pulse up --config` put replaced
replicas back on their old disks. Raft cannot help: three empty or three old disks are a valid shard.

- Relative paths in the resolved file would fix the rename in one line. They were rejected because people copy that file to edit it,
  and the copy would then name new, empty directories. The paths stay absolute, and `data.yaml` records where the state directory was.
- Modification times cannot rank two directories, because `cp -r` renews them. The record lists each replica's directories in the order
  in which it ran in them. A directory is recorded only after it was initialized, so a failed first start blocks nothing.
- The check is per shard, so replacing one disk needs no flag.
- `pulse run` applies the same check to a state directory's file.

## Three empty disks without a record

With any other file, `pulse run` logged a warning and served an empty shard if no volume was mounted. So did `pulse up --host` on three
machines, because each launcher saw only one missing directory.

| Option | Outcome |
|---|---|
| Always require one command to the running replicas, as CockroachDB does | Built first. It is complete, but a released script that creates a cluster with `pulse run` would hang. Kept as `store.allow_creation: false` |
| A marker beside the cluster file | The default. It is deleted with a discarded project, but cannot be written under systemd, and is lost with a container |
| A marker in the home directory | Not built. It would outlive a deleted project, and refuse its successor at the same path |
| Ask the running services whether the shard had data | Not built. After a power failure, none knows |
| A flag of `pulse run`, or a format command on each host | Not built. Either ends up in a unit file or an init container, which runs at every start |

The replicas only need one more condition in `Recovery`, and no format changes. The launcher creates a shard only through a replica that its
record has never seen.
