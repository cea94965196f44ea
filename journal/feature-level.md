# The feature level

**The problem.** The first release could not be upgraded to one with any new record. Wire names followed class names, so a
rename split a cluster. An unknown `Entry` fell through to "done", and an unknown `Request` to a sync, which is a success.

## Where the level lives

| option | for | against |
| --- | --- | --- |
| A record of its own in each cell's log, as in Kafka | An old replica stops at that record. No version number is used up. | Each cell decides alone. It needs new fields in the checkpoint, the gossip and the topology view. An old replica that is refilled from a checkpoint never meets the record. |
| A field of the configuration, raised by an ordinary amendment (chosen) | It spreads, is stored and is shown by code that exists. Every part of the code has an `Estate`. | It uses a version number. Old nodes skip unknown fields. |

Only the second was built. Its flaw is real: an old replica would read a level-1 checkpoint without complaint. So above level
0 the binary form wraps the configuration in a run of bytes, which the old release cannot decode. That one change covers log
records, checkpoints, gossip and the answer that makes an agent ready. The old release's error is an ugly one.

## How nodes say what they can run

Old nodes say nothing, and close a connection on a message that they do not know, so they cannot be asked. Two existing
messages could carry an optional field:

- The echo of a probe. It reaches only one agent of a site, and no follower.
- The question "who leads?", which every node already sends to every replica every 10 s. Chosen: one leader hears from all.

A report is good for 20 s, so a node that is down holds the level back. The alternative was to count it as upgraded, and let it
fail on its return. That turns one dead node into one that cannot start, at the worst time.

One level covers the whole release. A level for each feature would allow nothing more, since there is no build between them.

## An upgrade under load

`testing/upgrade/check OLD_HOME` upgrades a local cluster of an older build under load, tries going back before and after
the level rises, and audits the promises. From the first release, with 6 sites of one agent each, it lost no lease, and refused 69 of 2,446
queries as `unreachable` while those agents restarted.
