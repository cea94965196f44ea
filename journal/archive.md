# The archive

## The problem

[Segments](segments.md) left 211 B of each decision on every replica, for ever: 1.2 TB a year at 185 decisions a second. Old events can go to an object store, but every ID must still get its
first decision, and applying the log must never wait for a store. [The manual](../docs/archive.md) describes the result.

## Who knows that an ID is old

The ledger used to look each ID up, and let the first decision win. A small index has false matches, which only the store can settle.

| option | verdict |
| --- | --- |
| Every replica asks the store on a match | Applying would wait for it. |
| Replicas forget at one exact place in the log | Rewriting an index takes minutes, which applying would wait for too. |
| **The leader logs a mark. Replicas forget in their own time, and the leader never proposes to decide a forgotten ID.** | Built. Followers never read the small index. |

So an entry must have the same effect whether or not a replica has forgotten its ID. `Cancel` does not: it rejects an ID that it does not find. The leader therefore sends a settled ID's cancellation as a `Complete`.
`ArchivesTest` plants the `Cancel` again, and the simulation finds an ID that is decided twice.

The simulation also found a wrong answer in my first version. A reply that waited for a loan's term read its lease again, and said 404 if the lease had ended and been archived meanwhile.

## The small index

| option | bits for an ID | verdict |
| --- | --- | --- |
| A Bloom filter, with the index in the store | about 35, for ten filters | Filters cannot be merged without their keys, and a match would have to be sought in every segment's index. Not built. |
| Sorted 64-bit hashes | 64, and no place | The same search. Not built. |
| **60 bits of hash, as gaps in Rice's code, with the decision's place to within 256 events, and its ending** | about 60 | Built. The gaps lose a bit each time that a run doubles, and the places gain one, so merging changes neither the size nor the rate of false matches. |

A match counts as false only if the archive has another ID with that hash. My first version took a mere absence for proof, which a sound segment of a drill would have given too.

That leaves no room for a filter, so each new ID reads one bucket of each run, on the leader's thread. If the runs do not fit the page cache, those are reads of the disk, and bound the leader's rate.
Moving them to the threads that take requests is the next step for a cell that is both old and fast.

A segment stays on the disk while any lease that it admitted is live. A cell whose every segment admits a lease of a month thus keeps a month.

## No catalog

A list of archived segments in the ledger would make each checkpoint grow with age. An object's key holds its events, length and checksum, so a listing is the catalog, and the ledger keeps two numbers.
A starting replica and a new leader pay for that with one request for each thousand segments: 17 for each year, at 185 decisions a second.

Leaders upload only committed events, so they need no fence. The one danger is deletion: two leaders could each delete the other's copy of the same newest events. An object is therefore deleted only for one that has more.

## Disks that are behind

Each key also holds a position in the log, with its term's stamp. The archive is then one more [witness](bugs/bug-J1-rollback-without-a-witness.md), and needs no rule of its own, nor its own override.

After an override the cell uses the lost events' numbers again. My first plan moved the lost objects aside. A drill that was given the real archive would then have moved the real cell's segments.
An override now begins a branch, which names its parent and where it leaves it, and nothing is moved.

## Followers do read

Only the leader reads the archive for a request. But each replica keeps its own sums for `usage`, and one that is behind reads the events that it lacks in the background. Otherwise a report after an election would wait for years of events.

Each replica also [reads a segment back before it deletes its copy](bugs/bug-NEW642-last-copies-deleted.md).

## Measured

`testing/benchmarks/run ledger.FollowerCost FOLDER 10 8000 3 counted archive` ran once, with a folder for the store, on four shared cores of a machine with a load average of 50 to 100.
The sizes are exact. **The times are only a guide:** there was no run on a quiet machine, and none beside a history with no archive.

| after ten million decisions | |
| --- | --- |
| index of archived IDs | 7.52 B each, in three runs |
| all else on the replica | 101 MB: the unsealed segment, one that had live leases, and their index |
| in the store | 212 B for each archived decision, with its segment's own index |
| new IDs that were mistaken for archived ones | none of three million |
| CPU for each decision, to upload | 5 to 8 µs, at the leader alone, beside 11 to 14 for applying |
| CPU for each decision, to drop and merge | 0.3 to 1.8 µs |
| looking up a new ID | 4.8 µs |
| reading an archived decision | 1.3 ms |

The look-up is dearer than the 0.5 µs a run that I had guessed, and falls on the leader's thread. It was not profiled. [A year of history](a-year-of-history.md) has a hundred million decisions.

Every crash point of the scene `ARCHIVING` that touches the history's files or a checkpoint, up to the second of each kind, passed: 25 in all.
