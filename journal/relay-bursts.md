# Bytes that pile up

## The problem

A sender paces what it writes, and not what crosses the link. On a wire faster than the topology says, a link carried 1.4 times its rate for 2 s after a healed cut, and after a stalled read resumed.
At first a relay wrote floors into a cut without end, and 4.3 s of the link's rate came out at once. Stopping after a second of silence left a second, where `SpareLinksTrial` allows 0.25 s.
It could stop no sooner, since reports went one at a time, and one lost packet delays a report by 0.2 s.

## Choices

Only the chosen design was built. The others were argued.

| design | why not |
| --- | --- |
| One window for the link, of its rate times the round trip | A stalled or slow connection holds the window, and starves everyone else. It also needs the round trip, which a queue changes. |
| Pace at the receiver too | The bytes have crossed by then. |
| Repay the excess afterwards | The burst stays, and floors pay for it. |
| A small send buffer | It bounds one connection and not their sum, and slows long links. |
| Stop a read while any byte is overdue | A read that the next link slows would run dry for a round trip in each cycle, below its floor there. |
| **Credit for the link, and a window for each read** | Chosen. |

**Credit cures cuts.** The receiver beats every 25 ms, on two connections in turn, and waits for no answer. Each beat lets the sender send 0.125 s of the link's rate, and spare bytes for 0.09 s.
It counts from the last beat, so neither the rate nor the round trip limits a healthy link. A lost packet holds up one connection, and leaves a gap of 50 ms.
A beat counts only while answers come back, or a link cut one way would look healthy.

**The window cures stalls.** A read may be sent 1 MiB more than the next relay has passed on, which that relay holds. So nothing waits in the sender's socket.
A fast read gets twice what it moved in the last round trip. Reads that stall together therefore leave at most twice the link's round trip between them.
Fast reads that stall one after another, and resume together, can leave more.

| `BurstsTest` | before | limit now |
| --- | --- | --- |
| sent into a cut of 1.5 s, at 1 MB/s | 1.06 and 1.16 MB | 0.67 MB |
| sent to a stalled read | 2.7 MB | 1.3 MB |

The trial ran twice. The furthest that a link ran ahead was 0.12 s and 0.20 s. The first run failed in its first 20 s, at a load average of about 200: an idle route got 72%, and four new floors started 2.1 to 3.4 s late.
The cause was not traced. The second passed. After some faults links were only 55 to 87% full, probably as spare took a busy host for a queue.

## What it costs

`RelayBenchmark`, pinned to three cores and given priority, on a machine at a load average of 65 to 180. Each cell has two runs, in Gbit/s. Unpinned runs of the same code differed eightfold.

| | 1 reader | 8 | 64 | 64, three relays | 64, on spare |
| --- | --- | --- | --- | --- | --- |
| before | 4.6, 4.0 | 6.5, 6.6 | 6.3, 7.9 | 5.3, 4.2 | 7.4, 8.8 |
| a beat whenever a window is half used | 3.4, 4.0 | 6.5, 7.0 | 5.5, 4.8 | 2.5, 3.3 | 4.8, 5.5 |
| **and such beats 4 ms apart** | 4.6, 5.2 | 9.4, 8.7 | 6.5, 7.6 | 4.0, 3.0 | 7.1, 5.6 |

A window must grow. In `ReceiveWindowTest`'s model, one read reaches 1 Gbit/s within 0.4 s at a round trip of 20 ms, and 10 Gbit/s within 4 s at 300 ms.

Over the kernel's TCP, at 40 Mbit/s with a floor of a fifth and eight spare reads, one run each:

| round trip, and packets lost | the floor, before and after | spare's share of the link |
| --- | --- | --- |
| 300 ms, none | 99%, 99% | 38%, 61% |
| 300 ms, 0.1% | 100%, 99% | 63%, 56% |
| 300 ms, 1% | 108%, 100% | 49%, 62% |
| 40 ms, 1% | 100%, 100% | 61%, 60% |

A relay of the last release sends no beats, and is given no limits. All six mixes of old and new relays on a route of three gave the right bytes.
