# NEW152. Every gossip to a cell that was behind carried the whole configuration

Status: fixed

A lead from reading, shown by a developer that was a model, in the simulation only. With names of about 1 MB, a cell that did not take the new version up was sent some 30 copies in 3 s.
A configuration may have 16 MiB of names, and the queue of a connection counts only messages. So on a slow link the copies would hold up the gossip about loans behind them. That effect was not measured, and no promise rests on it.

**Cause.** The configuration went with each gossip until the other cell had committed it, and said so.

**Fix.** Copies of one version to one leader are spaced to a megabyte of names a second. A new version, or a new leader there, gets one at once.

**Test.** `LargeTopologyTest`. 300 seeds from 8160001 pass.

**Cost.** If a copy is lost, the next follows up to 17 s later at the largest size. Below 100 KB of names it still goes with the next routine gossip.
