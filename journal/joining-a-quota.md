# Putting a tenant under a quota

## The problem

A lease keeps the claims that it was admitted with, so a quota that its tenant joins does not count it. One endpoint refused such an edit if a view of the day showed the tenant running.
That was passed four times: [NEW3300](bugs/bug-NEW3300-running-tenant-joins-a-quota.md), [AC2](bugs/bug-AC2-deleted-entry-joins-a-quota.md), [AC3](bugs/bug-AC3-cell-add-joins-a-quota.md) and [MA12](bugs/bug-MA12-query-races-a-change-of-parent.md).

## The rule

`NewParents` sends every edit that has a topology. If tenants join a quota:

1. Each cell's leader looks for them among its leases and its kept room, behind a barrier. Most refusals come here, and make no version.
2. A version with the old topology lists them as `joining`. Under it the ledger refuses their admissions, and the leader answers 429.
3. Once every cell has that version, each looks again. No cell can admit them until it has a later version, so the answer stays true.
4. The edit is made on exactly that version. Otherwise one with the old topology ends the hold.

If the node dies on the way, the amending leader ends the hold after 15 s. A late edit then has a stale base, so no promise rests on that time.

## Options

All were argued, not measured.

| option | why not |
| --- | --- |
| Add claims to the running leases | The quota would still be passed, and a borrower would be past its loan. |
| Require `max_running: 0` in force | It takes three edits even for a team that never ran, and an unlisted tenant has no entry to put it in. |
| A hold in each leader's memory, for a time | An election forgets it, and nothing bounds how late a cell hears of the edit. |
| Have the amending leader refuse any edit that joins without a hold | Written, and taken out. The leader cannot see the other cells' leases, so it adds little. And the simulation's operator gives running tenants other parents on purpose, to test the guarantees, and would have lost those edits. |

## What it costs

Such an edit takes two versions and three more round trips to the farthest cell. The tenant's new queries, and waiting ones that come to fit, get 429 meanwhile, and until the amending cell answers or is fenced, if that is lost just then.
An edit that fails at step 3 leaves the version two higher, so a file that states the old one gets 409. Below level 6 the edit is refused. The limit of 16 tenants at a time is gone.

The simulation does not run these steps, since they are the server's. `NewParentsTest` runs them against scripted leaders, and `JoiningTenantsTest` runs a cell's part.
