# Outages, and events that nobody can date

The log's date can jump for two reasons. Either time passed while the cell was down, or the date was wrong and has been set right. The ledger tried to tell these apart from the size of the jump and the leader's own date.
Each fix left a smaller bug: [KN47](bugs/bug-KN47-events-on-wrong-days.md), then [NEW2310](bugs/bug-NEW2310-outage-and-a-wrong-leader.md), [NEW2481](bugs/bug-NEW2481-founder-behind-with-two-sites.md) and [NEW2493](bugs/bug-NEW2493-founder-behind-and-an-election.md).
And nothing recorded an outage, so a lease of 30 s was billed for a week ([NEW2483](bugs/bug-NEW2483-restored-lease-counts-for-the-backups-age.md)).

## The design

The leader knows the difference, by its monotonic clock. `Timekeeper` puts an `Entry.TimeStated` into the batch in which any of these happens:

- It resumes, after an election or a pause of over a minute. A leader that waits for witnesses renews nothing, and so has not resumed yet.
- The log's date steps by over a minute more than the monotonic clock.
- An agent that the last leader marked answers, and so measures the break between the two leaders.
- The date becomes known to within a minute.

`StatedTime` keeps the breaks since the date was last known, and works back from the present over those that were measured. The result is a `Chronology`: corrections, outages and undated periods.
No machine's own date has any part in it. `usage`, `history` and restored cells read that one value, and the web page's day follows it. Events are unchanged, so the audit is too.

An ordinary election costs two small records. A doubt costs one every 10 s, with the date's own record.

## Options

All were argued, and only the chosen ones were built.

| question | option | why not, or why |
| --- | --- | --- |
| Where is the fact kept? | In a new kind of event | A correction comes after the events that it moves, so every reader would first search the history for later ones, the archive included. The length of an outage may also be learned days after it. |
| | **In the ledger, beside the events** | Chosen. Level 4 already has such a list, and the archive a copy of it. |
| What does a lease count for in an outage? | Nothing | A holder with a lease of a day runs through an outage of an hour, on reserved cores. It would not be billed. |
| | Two events for each lease | Exact to the last renewal, but up to 170,000 events in a cell's first batch, and needed at every election whose gap is not known yet. |
| | **Its `lease_s`** | Chosen. That is the most that its holder could use. Accounts keep their held cores by length of lease, rounded down to two digits, so that an account has at most some hundreds of sums. |
| How is a doubt carried over an election? | By the earlier leader's own date | That was the guess. |
| | Not at all | Every election in a long cut would leave all the cut's earlier usage undated. |
| | **By marks on the agents' monotonic clocks** | Chosen. Budgets already trust those to 1%. |
| Which report has an undated row? | Each in whose range it may lie | Adjoining reports would bill it twice. |
| | **The one with its latest possible time** | Chosen. It is counted once, and the corrected dates stay in order. The undated part is then a period, so the report cuts it out by subtraction, and accounts know nothing of it. |
| How is it marked? | By a field in the row | A program that sums `rows` would put it on a day without noticing. |
| | **By a list of its own** | Chosen. |

## Earlier history

Level 4's corrections were guesses, so their events are now reported as undated, at the guessed place. A log of level 4 needs some rule still: a jump in a doubt moves the doubt's events along, as undated.
That is not 0.5.0's rule, so in a mixed cell the replicas' lists can differ. They are in no digest of level 4. The first statement of level 5 carries its leader's list, which every replica takes, and from then on the digest covers it.

Two things cannot be mended, since nothing recorded them: an outage before level 5, and a doubt that 0.5.0 ended with no correction.

## What went wrong

- The ledger kept the last batch's date in a field that outlived the batch. `ReplicasAgree` found that a restored twin lacked it.
- A test wanted events that an agent's clock had dated over 36 hours to be right to a minute. The simulation's agents are up to 0.5% slow, which is 11 minutes. That test now has true clocks, and the seeds allow 1%.

## Lines

The guessing is gone: `EventDates` went from 107 lines to 67, which now serve only level 4, and `Ledger.followDate` from 14 to none.
But the family did not shrink. The product's source grew by 518 lines in all: `StatedTime` 134, `Timekeeper` 90 and `Chronology` 64, and the rest in reports, which had no outages and no undated rows before.

## Checks

`ReportedDatesAreTrue` holds every admission of every seed against its true time, unless it is undated. `ReportedTimeTest` plants two bugs that it catches: a leader that states no step, and one that is always sure of the date.
`testing/bugs/scripts/usage_dates.py` runs real nodes under libfaketime, with the `usage` and `history` commands:

| case | before | after |
| --- | --- | --- |
| `outage`: a lease of 600 s, and a week with no node | 604,808 s | 600 s |
| `doubt`: an outage of 36 hours, after which the sites disagree and the leader is 2 hours ahead | The query stays on the wrong day. | Undated, and then on its own day. |
| `undated`: two such outages | Both stay on the wrong day. | One is on its own day, and one undated. |
| `founder`: 30 days behind, an election, and two steps | Today has 1 query of 4. | All 4. |

The first try of `doubt` left most agents down, to stand for a cut. A cell that restarts waits for its agents, so nothing was admitted. The simulation has the cut itself.
