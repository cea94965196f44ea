# Replicas compare their ledgers

## The problem

[LE1](bugs/bug-LE1-restart-parts-a-replica.md) and [DV1](bugs/bug-DV1-leader-applies-what-it-proposed.md) had different causes and one course. A replica's ledger parted from the others', refused an admission that the leader had acknowledged,
said nothing, and later led. Tests now look for such causes, but a cluster may have parted under 0.4.0 already, and the next bug may get past the tests.

## The design

- `Ledger.digest` sums up the leases, the reservations, the loans and their terms, and a chain of the events. Each replica keeps it for its last 8,192 entries.
- The status polls, which replicas already exchange, carry the latest one. There is no new record or message, so it works at any feature level.
- Only the leader judges (`Findings`), so two replicas cannot each give way to the other. It answers nothing until its findings allow it. If another's ledger is the cell's, it hands that replica the lead.
- A follower that the leader overrules copies a fresh checkpoint from the leader, and applies its own log again from there.

## Whose ledger is the cell's

The one whose answers clients have had, whether or not it is the one that the code should have produced. A plain majority is wrong in both known cases.
In DV1 the leader alone held the acknowledged admission. In LE1 a rolling restart parts both followers in the same way. So, in this order:

| rule | why |
| --- | --- |
| A follower that has agreed with this leader, in this term, gives way. | The difference arose while only the leader answered. That [does not hold](bugs/bug-NEW2346-odd-leader-overwrites-old-history.md) for old events that it had yet to digest. |
| A ledger with fewer admissions at the same entry gives way. | A leader logs only admissions that its own ledger has room for. So where one ledger took a record and another refused it, the proposer almost surely took it, and answered. This needs no memory of who led, which 0.4.0 did not keep. |
| The largest group wins, once no silent replica could change that. | Nothing tells who has answered, and most replicas are most likely to have. |

An overruled follower does not stand, and does not confirm a leader that has the same ledger, until every replica has been heard. Otherwise two parted followers would go on by themselves when their leader died.
Replicas of 0.4.0 count for the leader when it asks whether it may answer, and against it when it asks whether it may overrule.

## No false alarm

The digest reads numbers and names field by field. It uses no encoding, no identity and no hash order, and leaves out fields that some release's checkpoints lacked.
The chain of events is stored, and begins at the record that raises the level to 4, since 0.4.0 would drop it.
The sum over leases is kept up by noting each lease that `Leases` hands out, so no caller has to remember to.
The twin ledgers compare the digest after each batch and each restore, `RandomLogsTest` pins its values, and every test that uses `TestCell` fails if a ledger was replaced without cause.

## Options

All were argued, not built.

| option | why not |
| --- | --- |
| The leader logs its digest, and whoever differs gives way. | It is the simplest, and was the first plan. But after an upgrade, the first leader may be the parted one, and would overwrite the rest. And a leader that restarts into another ledger leaves no replica that matches the log. |
| Each answer waits until a majority has applied the batch with the same result. | It adds a round trip to every decision, and does nothing for a cluster that has parted already. |
| The parted replica empties its folder, as one with a wrong backup does. | It would lose its log and its vote. Where two of three must give way, the cell would stop for an override. |
| A digest of the whole snapshot, now and then | It costs seconds with millions of leases, and cannot be had at an election without that wait. |

## The cost

An election waits until a follower has applied the new term's first entry and has been polled: about two round trips and 50 ms, and less if the election's own polls already agree.
A follower that stores entries but cannot apply them no longer makes a majority for a new leader. Each batch costs a pass over the resources. None of this was measured.

## What it cannot do

- If both sides have answered, as they could under 0.4.0, one side's answers are lost. The losing checkpoint is kept in `parted/`.
- A follower forgets at a restart that it was overruled. And if a leader dies within seconds of parting from all its followers, they go on without it. It wins again on its return only if it holds more admissions.
- Histories that differed before level 4, and left equal counts and equal live state, pass until they have been read again: [NEW2000](bugs/bug-NEW2000-old-histories-are-compared-by-count.md).

## How it is checked

`FindingsTest` has the rules as a table. `PartingTest` plants differences in real replicas: in one follower, in both, in the checkpoint of the first to stand, and in one of two that are cut off from the third.

On real processes, DV1 parted a leader of 0.4.0 from both followers, and every node was then upgraded at once. The former leader's ledger replaced both of theirs, and its admission stayed.
LE1 parted a follower, which was replaced during a rolling upgrade. It had led in between, while it still ran 0.4.0, and had answered 404 then. So only an upgrade with every node stopped keeps a parted replica from answering at all.

**Cost in formats.** A snapshot has one more number, each poll carries a report, and `parted/` keeps a checkpoint until it is deleted.

## Whose ledger wins

A new leader answers nothing until a majority has its digest, which adds about two round trips to an election. Where ledgers differ, the first of these rules that applies picks the cell's:

1. A follower that had agreed with the present leader gives way to it, since only the leader has answered clients since.
2. A ledger that has refused admissions gives way to one that holds more of them.
3. The ledger that most replicas have wins. If replicas that are down could change that, the cell waits for them. In a tie, the leader's wins.

A leader that loses hands the lead over. A follower that loses does not stand for election, says so in `/health`, and copies the leader's ledger and history.
It keeps its log and its vote meanwhile, so the cell goes on deciding. [The runbook](../docs/runbook.md#a-replica-whose-ledger-has-parted) says what to do afterwards.

A leader that has not won this comparison changes no voters, since a newcomer could copy its ledger and then back it. The [archive](../docs/archive.md#how-it-works) takes only events that have been compared.
