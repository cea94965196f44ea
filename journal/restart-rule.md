# The restart rule

## The problem

Raft assumes that a disk never goes back. A restored backup, an emptied folder and a log that lost synced records all
break that, and the replica cannot tell. With the rule switched off, `OldDiskTest` loses all 100 of 100 acknowledged
admissions: two replicas hold them, one comes back from a backup, and it elects the third.

## The first proposal

At every start, learn the term and last log position of enough others: both in a cell of three, and three of four in a
cell of five, so that every majority is met. Their highest values are the replica's floor. It follows no leader below
the floor's term and casts no vote in it, votes as if its log reached the floor, and does not stand until it does.

## What the checker found

The model is `testing/spin/restart/restart.pml`, and `testing/spin/check --full restart` repeats every run. Candidates keep their
votes and leaders their acknowledgements when the giver loses its disk, which is where the proposal was weak.

| variant | result | why |
| --- | --- | --- |
| five replicas, hear three of four | breaks with one loss | A votes for X, forgets, and asks everyone but X. X still counts the vote, A votes again, and the term has two leaders. An acknowledgement that the unasked leader counts later is the same fault. |
| one round of asking | breaks with five replicas and three losses | A term or record moves between disks during the survey, and each is asked while it lacks it. |
| the floor's term kept in memory | breaks with two losses, one after the other | The replica counts as caught up, but its disk does not hold the term. The next loss erases the last trace of it. |
| the replica's own term left out of its floor | breaks with two losses and a restart | It saved the term but no vote, and after a plain restart it votes in that term. |

I expected the first two. The last two I did not: they were in the code, passed every test on real replicas, and showed
only when the model allowed a second loss. In the one trace that I read, the earlier of the two leaders had replicated
nothing, but Raft's log matching rests on one leader for each term, and both fixes cost nothing.

The rule as built: hear **every** other replica, **twice** from the same processes, **save** the highest term, and count
the replica's own term too.

| replicas | terms | old disks | plain restarts | limits | states | result |
| --- | --- | --- | --- | --- | --- | --- |
| 3 | 3 | 2 | 1 | | 13.7 million | holds |
| 3 | 2 | 2 | 3 | | 4.4 million | holds |
| 3 | 2 | 3 | 1 | two at once, if the third holds all they had | 1.3 million | holds |
| 5 | 2 | 3 | 0 | two candidates, emptied disks only | 30.6 million | holds |
| 3 | 2 | 2 | 0 | any two at once | | breaks, as it must: both copies are gone |

The model is bounded, each leader writes one entry, and a call is one step. It has no request in flight from a process
that has died, and no checkpoints. It checks safety only. Progress is tested on real replicas.

## What it costs

With five replicas and one dead, a restarted one stays out until the dead one is back or replaced. Hearing three would
be safe if votes and acknowledgements named the process that gave them, and candidates dropped those of replicas known
to have restarted. That needs new fields in Ratis's messages, and I did not build it. The way out is cheap: start the
dead replica anywhere, on an empty folder.

## Rejoining while one of five is down

Five replicas by default made that cost too high: with a site down, the first restart left a bare majority, and the second stopped the cell.

| option | verdict |
| --- | --- |
| Votes and acknowledgements name their process | Ratis counts them, so it would have to change. |
| Those who are asked shun the one who was not | They must remember it through their own restarts, which is the first problem again. |
| Wait out an election timeout | It rests on clocks. |
| **Wait until three others hold an entry that the leader wrote after this start** | Built. |

A candidate that holds a forgotten vote asked for it before this start, so its log lacks the new entry, and those three refuse it. A leader that counts a forgotten
acknowledgement has it below the new entry, which the replica must reach. Leaders log five ticks a second, so the wait is short. The model is `testing/spin/restart/rejoin.pml`, with five replicas,
two terms, two candidates, and both ways to a floor side by side. It was checked before the code ran.

| variant | states | result |
| --- | --- | --- |
| one emptied disk | 1.6 million | holds |
| one old or emptied disk, at a candidate too | 7.9 million | holds |
| two emptied disks | 40.8 million | holds |
| three, one after another | 88 million, then out of memory | no fault found, but not shown |
| the leader's last entry will do | | breaks: two leaders in a term |
| a follower says where the log ends | | breaks: two leaders in a term |
| it counts itself among the three | | breaks: a committed entry is lost |

With two down, a restarted third must wait, whatever the rule: the three of them may be the only ones that ever held a record.

Reading the old code for this showed a fault of progress. A replica whose own term was above the leader's refused that leader at the door, so Ratis never told the leader, and the replica stayed
out until some other election. Now the refusal is Ratis's, which deposes the leader.

## Changing the replicas

Removing voters would let an old disk and some removed replicas form a majority of an old configuration. So a move is not a membership change: the replica keeps its name and starts empty at the new
site, which the rule already covers, and which works without a majority. The only change of voters is from three to five, by Ratis's joint consensus. The leader begins it once all five files list five, and
a replica whose file lists fewer than any log names stays out. So whoever restarts asks a superset of every set of voters. The quick way to a floor is used only under a leader whose five voters are settled.
This is argued and tested, not model-checked. The price is that a cell cannot shrink.

The test of growth hung once on a busy machine, and then in 5 of 25 runs side by side. A new replica that had not yet answered was not told to copy a checkpoint, so Ratis read a purged entry, and its appender died.
Ratis restarts an appender only for a voter, so the change waited for ever. The appender now sends only heartbeats to a follower behind the log's start. Since any other exception would do the same, a leader that has
lost an appender also steps down. Ten runs of ten then passed, and so did three with an exception planted in the appender.

## Choices in the code

- **A replica reports only a synced position.** Otherwise a floor could name an entry that a plain crash takes away, and
  nobody could reach it. The alternative was to survey again while behind. That would also lower a floor whose records
  are truly lost, so the cell would carry on without them, and stopping is better.
- **An emptied majority stops the cell.** It is the one case of lost copies that can be seen: a log exists, yet most
  replicas have never had a term. Ratis ignores votes from empty logs for a like reason, but that would also block the
  override, so the rule replaces that check.
- **The guard wraps Ratis's transport.** A gRPC interceptor sees only incoming calls, and a replica that is behind must
  also be kept from standing. A custom `RpcType` gives both directions, and the appender too.
- **An emptied follower keeps its name.** Ratis's leader never goes back before a follower's last acknowledged entry, so
  it never refills one. `Appender` forgets the match index when the follower denies it. So there are no membership
  changes, which the model would otherwise have had to cover.
- **The override is an order to a running process, not a setting.** A flag would stay in a unit file, and switch the
  rule off at some later start.

## On real replicas

`SoakTest` with 50 rounds of restarts, emptied and restored disks and cuts, seeds 2 and 3: 4,727 and 4,347 acknowledged
decisions, none lost or changed.

## Twins, and restarts during a growth

If the longest log is on a replica that was still being added, which cannot be elected, the voters copy it first.

If two processes have one replica's name, a replica listens only to the one at its configured address. The replicas also store which process started last, and never

The leader adds the two new voters one at a time, once all five [files list five](../docs/runbook.md#changing-a-cells-replicas). Each checkpoint holds the voters at its
position, so no crash, backup or refill can part them from the state. `testing/spin/check growth` checks the design.

While a growth waits for a new replica, the voters restart as they did before it. Only if nobody leads do they wait for a new replica, and only for one that has been in touch with all of them.
