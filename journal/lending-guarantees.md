# Idle guarantees are lent as spare

## The problem

Two designs disagreed. In 0.5.0, [FI13](bugs/bug-FI13-spare-takes-a-guarantee.md)'s fix gave each guarantee a pool of spare that no other tenant could use, even while it was idle. Only `replay` had spare then.
[Preemption](preemption.md#idle-guarantees) was built beside that, and lends idle guarantees. On it, three cases of `GuaranteedSpareTest` failed, since they forbade lending.

## The options

| option | verdict |
| --- | --- |
| Nobody else uses an idle guarantee. | Lost. With 80 of 100 cores guaranteed and unused, others run on 20. Two guarantees of 50 leave no way to run a query of 60. |
| Share all spare by rank, whoever it is guaranteed to. | Lost. That is FI13: a query that overruns within its own guarantee is late. |
| **The tenant first, then its relatives, then anyone, as spare only.** | Chosen. Nobody else can reserve those cores, and the tenant has them back within 3 s. |
| A switch for each tenant. | Not built. A tenant gains only those 3 s from it. |

**The cost** is those 3 s, in which a site may be asked for more than it has. A replay of 0.5.0 with both guarantees and deadlines also gives other figures now.

## The tests

FI13's own test, of lateness, is unchanged and passes. The three cases asserted that others never use more than the 20 common cores. They now assert that others do use more, and that they
keep guaranteed cores from a slowed query of the guaranteed tenant for at most one round of sharing, which is 0.5 s. The bounds on the whole site and on that tenant's use are unchanged.

That stricter rule failed at first, with 2.4 to 5 s. It had found [NEW3040](bugs/bug-NEW3040-stale-loan-of-a-guarantee.md).
