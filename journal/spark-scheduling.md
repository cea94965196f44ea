# Holding Spark's tasks to a site, whatever else Spark is told

## The problem

The extension holds a task to its site with preferred hosts, a locality wait of a year, and a check in the task. Four
ordinary settings broke that. With `excludeOnFailure`, one failed task could not return to its site's only executor, and
waited with the lease held. Speculative copies went to other sites, failed the check, and aborted the stage. A decommissioned
executor still counted as present. Under dynamic allocation, nothing asked for executors once they had idled out.

All come from one fact, which we read in `TaskSetManager`: Spark has no hard constraint on a task's host.

## Options

| option | outcome |
| --- | --- |
| A `TaskScheduler` of our own | Not built. It comes only with a cluster manager, so every user's master URL would change. |
| Refuse to start under those settings | Not built. They are common defaults of platforms. |
| Let a misplaced task end as killed, which Spark does not count | Not built. It would spin between wrong hosts, and does nothing for a task that waits. |
| Switch off what cannot be kept within a site, and place again when executors go | Chosen. |

Only the last was run. Speculation is off, since a copy has no reserved core either. Exclusion for a task or a stage is off,
so a retry may land on the executor that just failed. Exclusion for the whole application stays, because Spark fixes it before any
extension is loaded. An excluded executor counts as lost, as does one that is being decommissioned. If that leaves the driver's site
with none, statements are refused until the exclusion ends, where plain Spark would go on elsewhere.

No cluster manager takes an order for an executor at a site, so under dynamic allocation we double the total until each site has one.
We chose doubling by argument: the standalone master fills the emptiest worker first, so adding one at a time could take dozens of rounds.

The first version called `requestTotalExecutors`, and waited 30 s. On an overloaded machine, where an executor took 40 s to start, it failed:
the first executors idled out while the last were starting, and Spark reset our total each time it removed one. A cloud that boots machines
would do the same. Now dynamic allocation is told of a stage that does not exist, so its own target covers the executors until a minute after the wait.

The locality wait has since given way to a hard constraint on each task's site: see [the entry on RDD jobs](bugs/bug-J10-rdd-jobs-have-no-lease.md).

## Who is billed

The Thrift server puts the login in an inheritable thread-local. Reading it at admission would be wrong: a subquery runs on a
pooled thread, which keeps the login of whoever first caused it to be made. The login is therefore copied into a local property when
a statement is analysed. Spark hands those to its pools with each query.

## Where to refuse a version

Spark catches `NoClassDefFoundError` from an extension, logs a warning, and runs without it. So the version is checked before
any other class of ours is touched. Spark 3.5.5 and 4.1.2 were both seen to stop with the message.
