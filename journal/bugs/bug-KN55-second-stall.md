# KN55. A large cluster stalled again 23 s after a site's loss

Status: open

A cluster of 261 machines loses a site. In [two runs](../failover.md), p99 rose to 2 s about 23 s later. Smaller clusters did not show it.

**Found by** a model's reading of the journal, the manual and parts of the code.

**Cause.** Not proved. Any site or link that fell silent gave a new grace to every query that needed the dead site, which fits the pattern.
That is gone with [NEW3740](bug-NEW3740-dead-site-holds-up-a-cell.md), and no large run has looked since.

**Right.** No second stall.

**No expected failure.** It needs a cluster of that size, which one machine cannot hold. A later run on 101 machines did not show it.
