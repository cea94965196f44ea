# Standbys take the places of dead voters

## The problem

Nothing replaced a dead replica. With two of five dead, one restart stopped the cell until an override. [The restart rule](restart-rule.md) had avoided removing voters, because a replica on an old disk
could then ask the wrong ones what it had missed.

## Whom a restart asks

My first design asked every voter that the furthest log names, and went on while a further log turned up. I had argued that it was safe. `testing/spin/standbys` broke it with one old disk, in 357,000 states:

1. The voters are A and B, and A begins to add S. Only A and S store that.
2. A is elected again, with B's vote. Ratis drops the old half of the joint configuration, so A and S commit alone.
3. A starts on an old disk and asks B. Neither has heard of S, and the commit is lost.

That model is in the commit "Model swaps in which a restart asks the voters of the furthest log". It inferred a fact that only the leader knew. Now the leader states it: a **lineup** names the committed voters and the standby
that is about to join. Most voters store it before Ratis is asked. A restart asks all that the latest lineup names, and looks at no log for that. The code became shorter too.

| variant | states | result |
| --- | --- | --- |
| three voters, one swap, three terms, one old disk | 7.4 million | holds |
| three voters, two swaps, then two old disks; one candidate | 5.9 million | holds |
| five voters, one swap, then an old disk at the first leader; one candidate | 9.8 million | holds |
| five voters and two swaps, or any candidate in the two rows above | | stopped after minutes, so not shown |
| a standby does not store the lineup | | breaks |
| a restart goes by its own disk's lineup | | breaks |
| the standby joins before most voters have stored its name | | breaks |
| a standby counts as a holder of the leader's new entry | | breaks |
| one change both removes and adds | | breaks |

The model is bounded, and checks safety only. Its survey is one step, and it has no checkpoints or seals. The runs with one candidate use hash compaction.

## Other choices

These were argued, and only the winner was built.

| option | verdict |
| --- | --- |
| The standby takes the dead voter's name, as in a move | Every node would need the new address and certificate, also after its own restart. With fixed names, no file changes. |
| Standbys follow the log all the time, as Ratis's listeners | By Ratis 3.3.0's source, a listener becomes a follower at any configuration entry, and each term begins with one. It would also add a copy of all WAN traffic for each standby. The price of a cold standby is a refill at each swap. |
| Add first, and then remove | Six voters need four. With two dead, the cell would stop if the newcomer failed. **Removing first** never needs more answers than before. Its price: a voter that returns during the refill is of no use. |
| A replaced voter becomes a standby by itself | Its machine has just been dead for minutes. Someone should look at it. |

The leader prefers the standby at the site with fewest voters, and then in the region that lost one.

## On real processes

`faults standbys` kills a cell's leader three times, with a wait of 45 s. Its 22 processes had four cores of a machine at a load average over 100. Five voters answered again after 53 to 55 s, and the audit of 12,526 admissions was clean.
It missed its target of 3 s for the longest pause, with 8.5, 5.4 and 8.7 s. No swap caused an election.
A second run, made to see when the pauses began, gave 6.3 and 7.1 s, both from the leader's death. It then failed by a fault of the script: its third victim was a promoted standby, and it waited for three standbys among the voters.
It now waits until five voters answer and no victim is among them. That form has not been run yet, and neither has the scenario on a quiet machine.

The first test of a restart between two swaps hung. One count in `Recovery` still took a majority of all seven replicas, where it should have taken one of the five voters.

## Limits

- With two of five dead and neither yet replaced, a restarted third still waits. The three may be the only ones that ever held a record.
- Ratis gives no vote to a candidate that the voter's log does not name. So a voter that was down for a whole swap cannot help to elect the newcomer until some leader has fed it.
