# Old data migrates once

## The problem

Up to 0.4.0, a running ledger could count a line of replacements twice on a standing share, and its checkpoint did not say so ([LE1](bugs/bug-LE1-restart-parts-a-replica.md)). That count decides which later leases rest on the share,
and so which end when the loan lapses. The log holds commands, and not their effects, so the same checkpoint and log can stand for several histories. Three bugs came of it: [NEW2200](bugs/bug-NEW2200-lapsed-lease-comes-back.md),
[NEW2492](bugs/bug-NEW2492-repeated-searches-stall-an-upgrade.md) and [NEW2495](bugs/bug-NEW2495-ready-before-its-search.md).

## The design

An upgrade rolls only from level 4. Older data is opened with every node stopped, and the ledger asks `ledger.migration` at the few points that `OldLog` lists.

1. **Bound the count, and do not guess it.** The old count exceeds ours by at most the lines in doubt. A lease that fits or misses its share by less than the bound is in doubt, and widens the bound until it ends. For every other lease the ledger's own rule is exact.
2. **A lapse ends each lease in doubt, and sets its room aside.** Our ledger then holds a subset of what the old one held. So each admission, loan and return that the old one took still fits, with no check skipped, and the history never shows a site overbooked.
3. **Read ahead for what the old leader knew.** If it later proposed a replacement, the lease had not lapsed, and stays. If it later decided an ID again, the first admission had been refused, and is refused here too. Where a lease was kept on that evidence, or an admission is a replacement, an admission that nothing overrules is kept even without room.
   A replica that was behind, and later gets a record that would have changed such a choice, applies the log again.
4. **The room comes back when this release first leads.** Its opening batch says so, in `leaders_level`, which 0.5.0 skips. The room is kept as a replaced lease's is, until the deadline that the old log's renewals gave. So there is no new state in a checkpoint, and the digest covers it already.
5. **Replicas whose checkpoints differ** may have different doubts. Each ledger is safe, and [their comparison](replicas-compare-ledgers.md) picks one before any leader answers.

A cell that 0.5.0 raised may still have level-3 records after its checkpoint. If no lease in doubt met a lapse, the migration ends at the raise, with the ledger that 0.5.0 has. Otherwise it goes on through 0.5.0's records, and in a rolling upgrade the replica copies its leader's ledger.

## What lost

| option | why |
| --- | --- |
| Search the readings, as 0.5.0 did | It is a subset sum. It stalled a cell for 13 minutes, stopped replicas, and still chose at will among readings that fitted. |
| Only refuse the rolling upgrade | 0.4.0 takes no checkpoint as it stops, so the same log is applied. |
| Keep leases in doubt held, and force every later record | A lease that was answered as expired comes back, the history shows overbooking, and loans' records need forcing too. |
| Call every lease on the quota doubtful after the first near miss | It is simpler, but one full share hours before a lapse would end all of that tenant's leases. |
| Give the room back at the record that raises the level | 0.5.0 may have written that record, and admitted more after it. |
| Hold a doubtful admission back until a later record settles it | It needs no reading ahead, but every event after it would move, even where nothing had differed. |
| Store the doubts in the checkpoint | It would be a format to keep for ever. The replica takes no checkpoint meanwhile instead, which with every node stopped is seconds. |

## What remains

- Two histories left the same bytes, so a lease that had in fact outlasted the lapse is lost, and later events get other numbers. The replica logs both.
- An admission that the old ledger refused in a race, and that was never decided again or was only cancelled, can be kept.

## How it was checked

`LedgerMigrationTest` runs 1,500 random logs through a ledger that counts as 0.4.0 did, and migrates each from four checkpoints. Every decision stays, no lease comes back, every promise keeps its room and its time, and the events are the same up to the number that is reported.
Each of eight rules was taken out in turn, and 1 to 10 of its 16 cases then failed. `OldDataTest` has real replicas, with checkpoints that differ and with a raise by 0.5.0.
`testing/upgrade/migrate` made the case of NEW2200 on real processes of 0.4.0. The lapsed lease stayed ended, the admission into its room stayed, the events were the same, and the audit was clean.

## Lines

The cure deleted 651 lines of main sources and added 751, so it is 100 longer, where the aim was fewer.

| | before | after |
| --- | --- | --- |
| The rules: `OtherReadings`, `LinesInDoubt` and `AdmissionInDoubt`; now `ledger.migration`, `OldLog` and `LogAhead` | 369 | 495 |
| Refusing older nodes, in `OlderNodes` | 0 | 62 |

The rest is the search in `LedgerMachine`, and what let 0.4.0 run alongside: its place in the comparison of ledgers and in the restart rule, the bands of version numbers, and the leader's rules for level 3.
What was gained is that no replica stalls or stops, and that the rules never change again. The other rules of levels 0 to 3 are still in the ledger.
