# The baseline

The tag `baseline` is commit 7d57a0b, an early whole system. It has no `bench` command, so the later commit's driver drove
both. Each started its own cluster of one cell, with its own JVM options. They ran in turn, three times each, on an otherwise
idle machine. Every audit passed.

## Against c71feaa

The command was `bench peak --warm-up 15 --seconds 15`. [The comparison](first-release-figures.md) has the later commit's runs.

| | 7d57a0b | median of c71feaa, over that of 7d57a0b |
| --- | --- | --- |
| decisions a second | 22,056, 18,142, 18,004 | 2.14 |
| p50 | 160, 195, 184 ms | 0.49 |
| p99 | 635, 460, 573 ms | 0.49 |

Pair by pair, the rate's ratio was 1.65, 2.14 and 2.87.

## Against abe264a

The command was `bench peak --rate 50000 --warm-up 14 --seconds 6`, and abe264a made 41,197, 42,196 and 33,053 a second.

| | 7d57a0b | median of abe264a, over that of 7d57a0b |
| --- | --- | --- |
| `peak`, decisions a second | 22,087, 29,644, 21,416 | 1.87 |
| `peak`, p50 | 132, 122, 177 ms | 0.62 |
| `peak`, p99 | 645, 229, 309 ms | 0.54 |
| 1,000 a second, p50 | 6.3, 6.3, 387 ms | 0.99 |
| 1,000 a second, p99 | 15.4, 15.8, 481 ms | 0.87 |

Pair by pair, the rate's ratio was 1.87, 1.42 and 1.54, and the ranges do not overlap. The host took CPU from the machine
in the third pair, which may explain the baseline's 481 ms. The warm-up was 14 s, so part of the gain is warming up sooner,
and the ratio of two fully warm clusters may be lower. [Bottlenecks](bottlenecks.md) tells what changed.
