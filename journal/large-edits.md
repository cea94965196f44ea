# Editing a topology of 18,000 tenants

## The problem

With 18,000 nested guarantees, [any edit stalled a cell for 3 to 4 s](bugs/bug-BK6-with-many-nested-guarantees-any-topology-edit.md). Such an estate has 57,000 resources. The aim was that other queries wait under 0.3 s.

A profile of three edits on real processes showed nothing quadratic, only the same work done many times. For one edit, the leader's process built five estates and 13 trees of tenants.
Its leader's thread spent about 0.7 s of CPU on that, the applying thread 0.2 s, and its event loops 0.2 s on encoding the configuration for each sync. The collector paused for another 0.5 to 1.3 s, since every copy lived long enough to be moved.

## The design

| step | thread | what it does |
| --- | --- | --- |
| draft | `TopologyDesk`'s own | It makes the `Amendment` from the ledger as it stands, encodes and decodes the result, and builds its `Estate`. |
| check | the leader's | It takes the `DraftedVersion` only if the estate is still the very one that the draft began from, and the same cells are fenced. Otherwise it drafts again itself. |
| propose, apply | as before | `SealedConfig` remembers the bytes and the decoded object, and `Estate.next` the estate. So they find all three ready. |

Every check of an edit is thus still made against the version that it replaces, in the turn that proposes it. A tenant's change of parent is guarded by the version's number, as before.
The ledger still applies only what the log's bytes say: the memory of decoded configurations is filled by decoding, never by encoding.

Followers, agents and other cells' leaders decode the version and build its estate once. `Estate.next` keeps the tenants' tree, the index of names and each resource that has not changed.
If the tenants and the owners are the same, it defines only sites, links and shared pools again.

## What each part gained

These are the longest waits of another tenant's queries, in seconds of wall time. Each row is one run unless it says otherwise, with three replicas and three agents on four cores of a busy machine, with the serial collector and only the quick compiler.

| | a link, three edits | one tenant's quota, two edits | all guarantees and weights |
| --- | --- | --- | --- |
| before | 4.0, 3.7, 2.9 | | 6.0 and 7.5, in the tester's run |
| drafted on another thread, estates built from the one before, and encodings remembered | 0.47, 0.61, 0.39 | | |
| and equal tenants shared at decoding, one estate for each process, and idle guarantees no longer sorted | 0.35, 0.36, 0.24, and in a second run 0.61, 0.24, 0.21 | 0.59, 0.37 | 0.86 |

The parts within a row were not measured one by one. **The aim is met in half of the edits of a link, and missed for edits of tenants.**

## Wrong guesses

- **That reusing the tree would be enough.** To find that two lists of 19,000 tenants are equal took 40 ms in cold code, and the leader's thread did it three times. Equal entries are now one object from their decoding on.
- **That the leader's thread could be tested by what it allocates.** It allocates 1.5 MB a second when idle, so on a slow machine the test would fail. It counts on the applying thread.

## Options that were not built

| option | why not |
| --- | --- |
| Log and send only what has changed | It is a new format for the log, the history and every sync, and older nodes would still need the whole. |
| One table of estates for the whole process | It is global state in the pure core. An estate that remembers its successor does as much, and forgets by itself. |

## What stands in the way

- Each agent decodes the new version on an event loop, and all six processes do so at once on the four cores.
- The leader takes up a new version by going through every resource. And `Lender.withholdOverdraft` goes through all of a site's pools whenever one changes, which was a third of the leader's thread in these runs.
- Another cell's leader builds the estate on its own thread, once. That was not measured.
