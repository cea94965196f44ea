# Applying the log, and what the collector copies

## The problem

Every decision is applied five times. [On 324 real machines](where-the-time-goes.md) a follower's applying thread took about 235 ms a second at 4,000 decisions a second, or 58 µs each,
where `ledger.FollowerCost` had said 7. In `bench contested` it took 13 to 15 µs, which caps a cell near 70,000 a second. And the collector stopped a leader for 55 ms nearly once a second.
The aims were under 6 µs, and 90 µs for a decision on all nodes together. **Both are missed.**

The real followers' profiles showed what the small benchmark lacked:

| share of the applying thread | |
| --- | --- |
| 27% | One sum for the digest, over every borrowed quota, after each commit |
| 14% | Decoding. A third of that was finding shared copies of names. |
| 8% | Boxed maps, and a scan of 24 borrowers for each claim |
| the rest | Flat, and nearly all misses of the processor's cache |

So there is a second benchmark. It replays the busiest cell's log from the stand-in, with its loans, quotas and groups, 52 decisions to a batch, and 165,000 live leases.

```sh
testing/benchmarks/stand-in seconds=12 record=cell.log
testing/benchmarks/run ledger.RecordedCost cell.log FOLDER 2 11     # add 90 for a leader's garbage
testing/benchmarks/run ledger.FollowerCost FOLDER 2 8000 5 random
```

## Each change

Each row adds to the one before. Figures are a thread's CPU in µs for a decision with its release, from three runs in turn. **Others loaded the machine, and one build's runs differ by up to a half,** so only large steps mean anything.
Every build ended the recorded log with the same digest.

| | applying, large cell | collector's pauses, large cell | heap for a lease, B | applying, small cell |
| --- | --- | --- | --- | --- |
| before | 29.3, 28.5, 19.3 | 10.9, 10.8, 9.6 | 2,090 | 8.9, 8.2, 7.5 |
| Digests and sums are kept up at each change. Loans and rounds are packed. | 16.4, 22.2, 12.0 | 7.1, 7.9, 6.1 | 2,045 | 8.7, 6.1, 7.0 |
| Followers make no answers, and leases that last become bytes. | 21.8, 26.9, 16.6 | 4.3, 4.4, 3.6 | 1,367 | 9.3, 6.9, 9.4 |
| A batch's IDs are looked up together. The writer is woken for many batches. | 23.7, 25.5, 16.8 | 3.7, 3.8, 3.3 | 1,370 | 9.2, 8.1, 7.4 |
| Pages share no names. | 18.9, 20.9, 22.5 | 4.0, 4.2, 4.4 | 1,407 | 9.1, 8.7, 7.6 |
| A record's codecs are one method handle. | 17.0, 16.2, 16.8 | 4.5, 4.1, 4.3 | 1,406 | 7.2, 7.6, 6.1 |
| A lease is packed at once while most last. | 18.4, 14.4, 18.6 | 4.1, 4.1, 4.5 | 1,388 | 6.5, 7.2, 7.2 |

- **Packing a lease costs the applying thread about 4 µs, and saves the collector about as much.** It is kept because the collector's share stops the whole replica.
- Looking up together does not show in this noise. By samples, the look-up fell from 19% of the small cell's thread to 13%. In a calmer run that row took it from 8.2 to 7.1 µs.
- The last row's gain is not shown either. It leaves no young leases as objects.
- The method handles also took encoding from 3.2 to 2.3 µs, in a hot loop. They cost a process about 90 ms at its first batch, and under the quick compiler alone encoding is an eighth slower.
- While a replica has a backlog, a second thread decodes the next batch. Neither benchmark has that.

On real processes, `bench contested` ran in turn on a machine of 32 cores whose host held them back. The new build also had the cheaper commit and the changes to the leader's front, so this is not these changes alone.

| | before | after |
| --- | --- | --- |
| decisions a second | 26,333; 35,833; 37,667 | 42,000; 46,500; 43,167 |
| a follower's applying thread, µs for each, from its busy share | 15.2; 14.5; 14.3 | 10.2; 9.5; 9.3 |
| the thread that decodes ahead, at one follower | | 1.3; 1.2; 1.2 |
| all nodes | 455; 342; 337 | 288; 255; 267 |

The 324 real machines then ran 70,000 a second with a leader lost, once before and once after, on different hosts. The later build had the cheaper commit too, and not yet the threshold below.

| ms of CPU a second | before | after |
| --- | --- | --- |
| a follower's applying thread, by samples | 244 | 126 |
| a follower's history writer | 27 | 21 |
| a follower's collector | 62 | 38 |
| a leader's collector | 185 | 134 |

## Leases as bytes

A follower needs two things of a live query: its holder's label and its duration. Those stay beside the bytes, so only a leader unpacks, on its applying thread and not on the one that decides.

| option | verdict |
| --- | --- |
| Apply from the bytes, with no objects at all | Not built. The checks take a `Query` and a `Placement`, and the leader shares them. They would be written twice. |
| Keep a reference into the log's page | Not built. One long lease would keep 16 KiB alive. |
| Keep nothing, and read the history | Not built. A read takes 40 µs, and a new leader would need one for each lease. |
| Pack every lease | A lease that ends within the next call would be packed five times for nothing. |
| **Pack after half a second, or at once while most last that long** | Built. A query of over 8 KiB stays as objects, so that a small renewal cannot cost much. |

A lease is now about 15 objects at a follower. The leader's budget for memory still counts the old size, which errs high.

## The collectors

The recorded log, with 90 KiB of garbage for each decision as at a real leader, in a heap of 4 GB with 400 MB young, on four cores and JDK 17. Rows with one figure ran once.

| | collector's CPU for a decision, µs | mean pause, ms |
| --- | --- | --- |
| G1, before | 29.8, 28.7, 29.1 | 24, 25, 27 |
| G1 | 24.8, 25.3, 24.9 | 19, 19, 19 |
| G1, before, with `MaxTenuringThreshold=1` | 16.8 | 15 |
| **G1 with `MaxTenuringThreshold=1`** | **12.2, 11.6, 11.7** | **11, 10, 10** |
| G1 with `MaxTenuringThreshold=0` | 7.9 | 7 |
| G1 with no concurrent refinement | 19.5 | 22 |
| Parallel, with `MaxTenuringThreshold=1` | 7.3 | 10 |
| Shenandoah, and in 7 GB | 29.8 and 19.3 | 0.2 |
| ZGC | 37.6 | under 0.1 |

**G1 stays, and now promotes what survives two collections.** With the default of 15, it copies each lease until its space for survivors is full, which takes most of the gain of smaller leases away.
On the real machines that option alone had saved leaders only about a tenth of the collector's CPU, so expect less there than in this table: much of what a leader's pause copies is not leases.

A threshold of 0 would promote every request that is under way, which this benchmark lacks. The parallel collector's full pause took 260 ms for 300 MB, so a large cell's would cost an election.
Shenandoah all but ends the pauses, and may suit a replica with spare cores and heap. Some builds of Java lack it, and it was not tried on a cluster.

**With the mix, most of a leader's collector was refinement.** G1 leaves only a tenth of a pause for the cards that were written meanwhile, and scans the rest as they come, the same ones over and over.
At 300 sites and 40,000 mixed queries a second, every third cell had each of these options, in one run. The figures are means of eight leaders.

| | collector's CPU, ms a second | paused, ms a second | median pause, ms |
| --- | --- | --- | --- |
| as it was | 592 | 76 | 62 |
| `G1RSetUpdatingPauseTimePercent=100`, and a target of 60 ms | 276 | 77 | 77 |
| Parallel, with 1 GB young | 204 | 67 | 91 |

The first option was kept, with the old target. On three cells it took the leaders' collectors from 698 to 335 ms a second, though that build had other changes too.

## The fifth more of written bytes

[The lean leader](lean-leader.md) took `written_bytes_each` from about 4,200 to 5,000, of which about 500 are data. Ratis fills its log with zeros 1 MB at a time, which makes this kernel cache it in pieces of 1 MB.
Each sync then dirties such a piece again, and is charged all of it: a 20 KB append counted 1,048,576 B, and 24,064 B without the zeros.
So the figure is about a megabyte for each commit, and I infer that a commit held 200 decisions where it had held 250. I did not count those builds' commits. Smaller pieces made a sync no cheaper.

## How it is checked

The simulation has a third twin, which makes no answers. All three pack their leases, and the running ledger does not. `HeldDecisionsTest` counts packings, and `DiskHistoryTest` looks ahead at every stage of an ID's life.
By hand I planted a follower that forgot to drain a list, and a history that still called an appended ID new. The twins caught the first, and that test the second.

## What stands in the way

- **Applying is flat.** At 300 sites the largest item is now finding resources by name, with 9%. In a small cell no method has 5%: decoding is a sixth, admitting a quarter, and the last day's counts a twelfth. With small batches, Ratis's cache of retries is a seventh.
  The next large step is leases and accounts in flat arrays, with resources as numbers in the log.
- **The history's writer** still takes 2.5 µs for a decision, and a leader encodes each once.
- **`usage` takes a twentieth of a core, by design, whenever it is behind.** With 10,000 tenants, 46% of that seeks accounts in RocksDB, and 21% writes them. It is unchanged: only a far cheaper one would catch up and rest.
- **The scrub** reads the log again with a checksum that is written in Java, for about 20 ms a second.
