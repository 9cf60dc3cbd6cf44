# Warming up the leader's code

## Problem

After a leader's crash, writes resumed after 1,245 ms against a limit of 1 s. Timestamps in a throw-away build located the time. The workload was
`leader-failover.yaml` with half of its instances and about half of its rate, on three saturated cores:

| One run each | Cold JVMs | After three earlier failovers |
|---|--:|--:|
| From the closed connection to the new term | 120 ms | 50 ms |
| To the first `RECLAIM` | 130 ms | 50 ms |
| To the last retired link | 810 ms | 510 ms |
| Compiler time meanwhile | 1,190 ms | 420 ms |
| Slowest write | 1,327 ms | 655 ms |

On a saturated host of a 45-machine run, a cold leader needed about 3 s for 400,000 keys.

## Options

| Option | Verdict |
|---|---|
| Method profiles in the JVM's start-up cache | They made warm processes 35% slower ([JVM settings](jvm-settings.md)). |
| Rotate the leadership at the start | Not built. There is no traffic then, and later it costs a real failover. |
| Feed scripted frames to a second `LeaderTerm` | Not built. It repeats the client's formats, and misses the codec and sockets: a follower had never encoded one frame. |
| A private `StoreNode` and a real client in the same JVM, for 32 terms | Chosen. It costs about 2 s of CPU on its own loop and 5 s in the compiler, once. |

The first version used the default clock, and the benchmark's replicas use another class. The deoptimization log showed the leader's methods being
discarded at the failover for that alone. Raft's leader path, the application's functions and the holders' side of a reclaim are still cold.

## Gain of this change alone

The same workload at 350 requests/s during the crash, so that the cores are not saturated. Four alternating pairs; a build shared the cores during
the second and third, and the first has the wrong clock class.

| | Without | With |
|---|---|---|
| Leader's CPU time until writes resume, ms | 213, 228, 247, 175 | 88, 143, 120, 80 |
| Slowest write, ms | 799, 1,212, 1,028, 713 | 457, 1,012, 729, 383 |
| Read p99 over 5 s, ms | 121, 161, 248, 104 | 125, 279, 187, 138 |

Reads gain nothing here: with one shard, over 1% of them wait for the election itself. With saturated cores, at 2,200 requests/s, writes gained nothing
either (1,057 and 1,171 ms against 1,040 and 1,155), and read p99 fell from 762 and 954 ms to 537 and 660.

## The read queue

That cold leader on 45 machines created 147 results in its first 1.3 s. Its socket writes imply loop iterations of about 300 ms, of which reads got 5 ms.
Their slice is now half of the iteration's other work, up to 50 ms. Two pairs of local runs were too noisy to show a gain.

The restored backlog test (one read of 2,000 slow rows) needs a bound for reads whose request began before the congestion. They had none, so one bulk
read could hold the queue for 10 s. They are now shed after 1 s, and others after 500 ms as before.
