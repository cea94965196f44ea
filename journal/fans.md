# Fans: four hops for a near query's proof

## The problem

[At 300 sites on real machines](where-the-time-goes.md), a query that stayed in its cell spent 25 to 42 ms securing, for a probe that needs 3. A third of the queries cross zones, so the estate's median is about the 75th percentile of the near ones.
Packets already took a quarter of a lone agent's core, so a quicker pace was no answer.

## Where a near query waited

These are worked out from the code, for hops of 1.5 ms and a commit of 5. The stand-in measured 32 ms before and 25.5 after, with 1 ms for the answer's way.

| mean wait for, ms | before | after | the limit |
| --- | --- | --- | --- |
| a turn of the leader | 2 | 1 | 0 |
| its draft, which the stand-in leaves out with `slow=0` | 4 | mostly hidden | 0 |
| the next survey, every 16 ms | 6 | 7 | 0 |
| the probe's hops | 10.5 | 6 | 3 |
| a turn | 1.5 | 1 | 0 |
| the next batch, every 8 ms | 2 | 3 | 0 |
| the commit, and a turn | 8 | 6 | 5 |

The seven hops were to the hub, to a trail's start, over three links, back to the hub, and to the leader. Worse, the hub answered only once the whole survey had come back. **So every query waited for the slowest of the cell's twelve agents, at each of four stages.**
The mesh's connections hold nothing back: a message leaves at its loop's next turn.

## The design

- **The hub sends each site one probe, which crosses all that site's links at once** (`Fans`).
- **Each site gathers the crossings that end there, and answers them in one echo** (`Gatherer`). The crossings say how many to expect. After 3 ms it tells what it has, so a stalled neighbour holds up only its own link.
- **That echo goes to the leader whose survey began the round,** as well as to the hub. So a query waits only for the agents that it needs. Other cells are answered by the hub, as before.
- **The leader counts all that the round crossed,** also for other cells. A busy cell's round covers nearly all its links, so a query's proof is often under way while it is planned.
- **A busy leader takes two turns in a beat.** It commits, and wakes its planners, as often as before.

The fourth promise is as it was. Each echo carries the stamp of the survey that caused its round, and serves only queries that came before that stamp. `NoGuessing` and `HubsProbeAfresh` are unchanged.
Fans wait for feature level 6. Below it a hub uses trails.

## Each change

```sh
testing/benchmarks/stand-in small slow=0 gap_ms=1 settle=1 seconds=2 hop_ms=1.5   # with stalls: stolen=0.2 hop_ms=2
```

Each figure is one run on virtual time, without stalls and then with them. Commit 4f7bffa1 has the switches. These rows gathered for 4 ms, unless they say otherwise.

| | median, ms | p99, ms | thousands of messages a second | verdict |
| --- | --- | --- | --- | --- |
| trails | 34.9; 56.5 | 212; 264 | 66; 69 | |
| fans, answered by the hub | 32.0; 49.3 | 212; 253 | 64; 68 | |
| fans whose ends answer the leader | 31.2; 41.7 | 212; 255 | 71; 77 | |
| **that, with two turns in a beat** | **27.8; 39.5** | 208; 253 | 69; 75 | Chosen. |
| four turns in a beat | 28.2; 40.4 | 207; 252 | 69; 76 | No better. |
| four turns, gathering for 2 ms | 28.2; 39.4 | 207; 250 | 69; 75 | 3 ms was taken. |
| four turns, and a batch in every beat | 26.9; 38.2 | 204; 250 | 69; 75 | Twice the commits, for 1 to 2 ms. |
| four turns, and a round every 12 ms | 25.9; 37.0 | 207; 255 | 83; 89 | A fifth more messages, for 2 to 3 ms. |
| two turns, and a round every 8 ms, about as the last returns | 22.8; 35.9 | 209; 254 | 106; 114 | Half as many again, for 4 to 5 ms. |

Two small changes were not timed alone: counting the links that other cells asked for, and keeping the own cell's pace at 16 ms when straight probes come back late.

| not built | why |
| --- | --- |
| Probing all of the cell's links in every round, for queries that are not planned yet | The round nearly does so already, and a quiet cell would pay for it. |
| The leader sends the fans itself | It saves a hop. But other cells' surveys could not share that round, unless they went through this leader. |
| Committing while the probe is out | [It breaks a promise.](overlapping-the-commit.md) |

## At full size

| 300 sites, before and after | median, ms | p99, ms | thousands a second: from leaders | between agents | echoes to leaders | all |
| --- | --- | --- | --- | --- | --- | --- |
| no stalls | 35.7, **29.3** | 212, 209 | 40, 40 | 154, 146 | 50, 68 | 244, 254 |
| stalls | 54.9, **38.7** | 262, 252 | 42, 41 | 166, 163 | 62, 81 | 271, 284 |

Two more seeds of `small` with stalls gave medians of 56.8 and 55.5 ms before, and 41.5 and 39.8 after.

## What it costs

- A leader gets about 750 more echoes a second, and takes 250 more turns. Its thread's time changed by less than runs differ.
- Without stalls, refused value and the bill were the same. With them, over those three seeds, refused value changed by +0.14, +0.12 and −0.02 points, and the bill by +3%, +3% and +1%. That is about the spread of earlier runs, and was not traced.
- A leader that has a beat but no hubs sends its rounds a little sooner. At 52 sites and 4,000 decisions a second, that was 14% more messages, and 22.7 ms for 26.8.
- **A sparse round costs about twice a trail's messages.** 19 real processes shared four cores, with the threshold for hubs lowered from 200 to 4, and about one query in a round. Fans and trails took turns, and all runs passed the audit.
  Fans had medians of 89, 84 and 78 ms, and trails 62, 63 and 77, since the full cores also slowed the commits. At the real threshold a round has five queries or more. In the stand-in, 100 sites at 6,000 decisions a second had 11% more messages, and 24.0 ms for 31.6.

A replay of 20,000 queries of `day` has the same waits, of 113 and 306 ms. A cell on a LAN has neither a beat nor a hub.
`bench lan --rate 300` on four cores of a busy machine had medians of 70 and 61 ms with these changes, and 82 and 61 with them alone taken out. That is too noisy to show a small cost.
An earlier pair, against b067fadb, had 40 and 51 ms for 32 and 41, but those builds differ in much else.

## What stands in the way

- **The pace.** A query waits up to 16 ms for a round, and each round must cross about 60 links. Halving that wait takes half as many messages again.
- **The hub's stalls.** Every round begins there, on a machine that also has a replica.
- The stand-in has no small jitter. Where crossings come over 3 ms apart, a site sends a second pair of echoes. How often real machines do that is not known.
