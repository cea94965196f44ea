# Moving a running query

## The problem

A renewal said `may_run` for as long as it was asked, after the query's site had died. And a holder that wanted to move or
grow had to release its room first, and might not get it back.

## Telling the holder

Ending the lease of a query whose site is down was the first thought. But the leader knows only that it cannot reach the
site, and a holder beside it may be running well. So the renewal names what does not answer, and the holder decides. The
list is added by the leader, after the log, since no promise rests on it.

## Taking over

Booking the whole new placement beside the old would have needed no new code, but a query could then never grow on a full
site, which is when it matters. So the plan sees the old room as free, and only the difference is booked and borrowed.
The ledger checks, completes the old query and admits the new one in one record.

If the old query is no longer held, the new one is rejected as `not_held`. Admitting it as an ordinary query is kinder to
a holder whose lease has just run out, but two replacements of one query would then both run.

The first version checked a site's health only for what it booked. A replacement that stayed where it was booked nothing,
and was admitted at a site that had just lost its cores. `NoGuessing` found that in the simulation. Room that is taken over
now gets the same last check as room that is booked.

## A replacement's line

With such credit, its `lease.line` has the `first` ID of the queries that paid, their `billed_usd` in all, the number of `replacements` so far, and the `sites` where the earlier ones could read. Only relays of 0.5.0 count by it.

If a shrink does not fit a newer quota or guarantee, it is left out of that as the old query was.

## Late figures

A replaced query's `actual` is logged as a `report` event. The figures may come with a second `complete` under the same name, until the cell has seen 16,384 more completions of replaced queries without figures.
