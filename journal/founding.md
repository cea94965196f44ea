# Founding, and cells that go back in time

## The problem

Kill all of a cell's replicas, empty their folders and start them, and the cell was founded again without a word. On the last release,
an ID that had been rejected was then admitted, on room that another query still held. Restoring every replica from a backup did the
same. The restart rule cannot see either: it compares replicas with each other, and they all agree.

## Founding

Something outside the data folders must be used up by the first start.

| option | why not |
| --- | --- |
| A flag, as etcd's `--initial-cluster-state new` | It stays in a unit file or a configuration, and founds the cell again. |
| A command that the operator sends to the running replicas | Safe, but every script that follows the released steps would leave a cluster that never serves. |
| A ticket that expires | No promise may rest on the date, and it is open to reuse until then. |
| **A file beside the configuration, which the replica deletes** | Chosen. |

The ticket travels with the host's folder, so the released loop of steps still works. That loop leaves a copy in the kit, though. The new step `found`
moves the ticket instead, and any later `configure` deletes what is left. One hole remains: the old loop, no later `configure`, every disk lost, the
kit copied again, and every other node restarted too. The price is that a kit on which `configure` ran twice before its first use has no tickets.
The replicas then say so.

A founding needs every replica to answer, so all tickets are used up together, and none is left over at a replica that never started.
A replica that cannot delete its ticket refuses to start. The systemd unit had to let it write to `/etc/tollgate`.

## Backups

`replica backup` now leaves a mark, which counts like an empty disk until that replica has caught up. A cell in which most are marked or empty
waits. One override at one replica ends the wait for all: I first meant it for each, which for five replicas is three commands on three machines.

## Witnesses

A volume snapshot has no mark, and a single cell has no other cell to remember it. But its agents have seen its answers. Each reply now carries the last
committed position, each node keeps the furthest, and sends it back with its requests. A committed entry is in every later leader's log, so this costs a sound cell nothing.

- **Comparing positions is not enough.** A restored cell elects a leader, and its new term passes any old position. So a starting replica asks
  first, for up to 2 s, and later a position is checked against the log's term at that index.
- **That check can still be fooled**, by a late witness whose term the restored cell has reused and whose index it has passed, or whose entry is purged.
- **After an accepted loss the witnesses must be wrong for good.** Telling the operator to restart every node would be one more step to forget. The
  override moves the term to the next multiple of 100,000 instead, and sightings from earlier blocks are given up. That needs no new record.

Agents store nothing, so if they restart too, and the copies are unmarked, only other cells' logs can tell.

## Two processes under one name

It was an assumption, and replacing a machine at a dead site invites it. I weighed giving every replacement a new name, through Raft's membership change. That needs a majority,
and so fails exactly when a cell of three waits for its missing replica. A generation number in the files would be refused by the last release's strict parser.

Now every request names its process, and a replica accepts only the process that it reaches by dialling that name. A starting replica counts an answer only once that peer has dialled back.
If the dial fails, the peer forgets the former process, and the answer counts: requiring success would keep a replica out behind any one-way cut. So the guard has a gap
if a peer keeps an old address, cannot reach it at the moment of the replacement, and reaches it later. Taking the `copy` steps closes it. This part is tested, but not model-checked.

## The rules in detail

If two processes have one replica's name, a replica listens only to the one at its configured address. The replicas also store which process started last, and never
count an earlier one again. A replica may come back under its host name at a new address: nodes keep an answer about a name for one second.

A cell asks for witnesses when all its replicas have just started, or when one is unsealed and none leads. `WitnessCall` says when it gives the silent ones up.
A backup that is more than 64 elections old cannot be vouched for, so it is set aside like a foreign folder.

## The exact rules for seals and witnesses

A replica has left a folder only once it has been cleared to vote and store records on another. So if replicas boot before their volumes are mounted and
just wait, the volumes stay sealed: stop each replica, mount its volume, and start it again.

Releases before 0.3.0 kept no seal. So a folder of theirs, or a copy of one, counts as sealed unless another replica remembers that a later release has run under its name.

A bad last record after a power loss may be a torn write or damage. Such a folder counts as sealed only if no other is unsealed.

An unsealed folder may be of another history: a drill's, another cluster's, or one that an override gave up. Its replica keeps the records only if a sealed one knows
who led their last term. Otherwise it moves them to `unproven-*`, which is for you to delete, and copies the cell's. That also happens to a backup that is more than 64 elections old, or that a release before 0.3.0 made.

A node sees each commit that it relays an answer for, and asks about the rest every 10 s.

When all its replicas have just started, or one is unsealed and none leads, a cell asks every other replica and agent. It gives the silent ones up only like this:

| after | once it has heard |
| --- | --- |
| 2 s | a node that has seen it commit, and has run since |
| 30 s | half of its own sites, with what they had stored |
| 30 s | all the agents of its own sites |
| 30 s | any agent, until an upgraded cell has reached feature level 2, since earlier releases stored nothing |

Its own sites are those in `peers` that it does not know to be retired or another cell's. Those that it has inherited from a fenced cell may be counted or left out. It then serves, and stops if a node that knows more is heard later.
