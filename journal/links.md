# Links: flushes, clock and TLS provider

Figures are from `benchmarks/LinkBenchmark.java` on a shared 32-core virtual machine: CPU time at both ends per exchange, as
the range of three runs. The variants of one run were measured at the same time.

## One write per link per loop iteration

A request fans out into dozens of small frames, so the socket write was expected to cost more than the frame. The alternative
is one constant: `FramedConnection.EAGER_FLUSH_BYTES = 0` writes each frame at once.

| Exchange | A write per frame | A write per iteration |
|---|--:|--:|
| 200 B response, 64 in flight | 15.8 to 24.9 µs | 1.7 to 2.1 µs |
| 200 B response, 1 in flight | 77 to 95 µs | 87 to 99 µs |
| 15,000 ids and their acknowledgement, 4 in flight | 201 to 261 µs, 6,400 to 8,600/s | 199 to 237 µs, 3,900 to 4,700/s |

Consolidation gains about 9x when there is anything to consolidate. The last row shows its cost: the receiver idles while the
sender encodes, so large batches lose their overlap. That is why a buffer is written as soon as it reaches 60 KiB. The loop also
stops running tasks after 1 ms, so a long task queue cannot hold back a `LEASE`.

Frames are encoded straight into the link's buffer. Netty's `FlushConsolidationHandler` was not tried: it still needs a buffer
and a queue entry per frame.

The second row was a surprise, since about 25 µs was expected. Pinning explained it: 25 to 27 µs with both ends on one core, 36
to 46 µs on two fixed cores, and 90 µs unpinned. The profile's top entries were the kernel's task switch and wake-up paths. So
an unbatched call mostly pays for waking an idle virtual CPU, and tuning the codec would not show. A pending timer added about
2.5 µs on one core (two runs), which `-Dio.netty.channel.epoll.epollWaitThreshold=0` removed; that was not tried on a cluster.

## Frames wait for the handshake

Sending frames right behind the handshake would save one round trip per link. But a paused process still accepts TCP
connections, and every write sent to it would have an unknown outcome. Waiting makes those writes safe to send elsewhere.

## Clock

Every hit reads `CLOCK_BOOTTIME` through a critical downcall: 38 to 41 ns, against 34 to 38 ns for `System.nanoTime`. Escape
analysis does not remove the 32-byte `timespec` array. An event loop thread reuses one. Other threads allocate it, which cost no
measurable time.

## TLS provider

| Exchange | Plaintext | JDK provider | BoringSSL |
|---|--:|--:|--:|
| 200 B response, 64 in flight | 1.7 to 2.1 µs | 2.5 to 3.2 µs | 2.1 to 2.2 µs |
| 200 B response, 1 in flight | 87 to 99 µs | 90 to 125 µs | 97 to 116 µs |
| 1 MiB response | 1.3 to 1.5 ms | 3.4 ms | 1.9 to 2.2 ms |

BoringSSL has about a third of the JDK's overhead where that is measurable, for 1.4 MB per architecture, so it is used. Its
certificate errors all read "General OpenSslEngine problem", so links log the root cause.

Host name verification was dropped for a cluster name in the certificate. Instances found through DNS are known only by IP
address, and host names say nothing about clients, so any certificate of a company-wide authority could have joined.

## Unix sockets on loopback

`send` was 12.5% of all CPU time on the storefront, most of it TCP and IP processing. A process with a loopback address now also listens
on an abstract Unix socket, and a caller tries that first. Cores used by `pullwick-peak` on a quiet machine, one run each, in the last
5 s of each step, with huge pages:

| Requests/s | 24,000 | 34,000 | 44,000 |
|---|--:|--:|--:|
| TCP (`730156b`) | 15.0 | 17.2 | 19.3 |
| Unix sockets (`45e8c32`) | 13.4 | 16.8 | 18.6 |

Three more pairs with other JVM options gave -6% to +3%, so the gain is about 3%, and within the noise of any one pair. It does nothing for
links between machines. io_uring was not tried: it batches the entries into the kernel, which were under 1% of the profile, and not the work there.

## Large responses

One bulk read of 100 rows of 1.9 MB exhausted a gateway's heap, and 300 readers overflowed the shared link's send queue. A rendezvous
(offer the size, wait for credit) would waste no bytes, but costs every large response a round trip and two frame types. Instead the
grantor holds large responses while the socket is backlogged, and the holder counts what running handlers have received and refuses
the largest consumers first. The store holds the read and not its answer: a kept result stays valid across a write, so a held body
could have been granted after it had changed.

The first version still ran out of memory under a 64 MiB cap, because workers produced responses faster than the loop counted them.
A handler's output now counts from when it is encoded. On a shared machine, 300 readers of such rows then got 230 responses/s with no
closed link, and one closed-loop reader of small rows waited 29 ms on average, behind the kernel's socket buffers.

## One TCP stack

Links and Raft connections each had their own output batching, queue limit, handshake state and error handling. Raft messages as a further
frame type would have left one format as well. But the released link format has no checksum and a smaller frame limit, and a link's listener does not learn
of a partly received frame, which keeps a follower from starting an election. So `FramedConnection` has the connection, and each side its format.

CPU in µs by `LinkBenchmark` and `CommitBenchmark`: medians and ranges of five alternating runs, on 3 cores of a loaded machine.

| Case | Two stacks | One (`9a838aa`) |
|---|--:|--:|
| Link, 200 B, 64 in flight | 2.57 (2.00 to 2.85) | 2.59 (1.84 to 2.62) |
| Link, 200 B, one in flight | 86 (69 to 88) | 76 (63 to 80) |
| Link, 1 MiB | 1,233 (1,016 to 1,388) | 1,010 (828 to 1,517) |
| Raft, 256 B, one outstanding | 573 (497 to 632) | 487 (470 to 543) |
| Raft, 256 B, 256 outstanding | 12.2 (11.9 to 13.6) | 12.3 (7.9 to 12.8) |
| Raft, 64 KiB | 1,153 (967 to 1,217) | 1,000 (893 to 1,259) |

Every difference is within the noise. Raft's congestion signal lost its hysteresis: it is now one threshold of 512 KiB.
