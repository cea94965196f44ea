# Telling an operator what is wrong, and what happened

## The problem

Across a cut, a site that was 95% full showed 27%, as a fresh figure: the view summed only the cells that answered. Loans
from the far side vanished, since only owners reported them. Dead followers were nowhere. And the page knew only what had
happened since it was opened, so after an incident it showed nothing.

## A figure whose owner is silent

| option | why not |
| --- | --- |
| Leave `reserved` out. | The most honest, but programs that add it up would break, in just the moment that they matter. |
| Each node remembers the last view that it served. | A node that nobody asked before the cut remembers nothing, and that is the usual case. |
| Use what the other leaders last heard. | Chosen. Gossip already carries the use of each resource ten times a second, so this cost no message. |

A leader that was elected after the cut has heard nothing, and the figure is then `unknown`. The first version gave an age
of 0.5 s for a figure that was 2.5 s old: the cells that answer do so at once, and the view then waits 2 s for the one that
does not. The live test caught it, and that wait is now added.

## Where the last day is kept

It must survive a new leader, a restart and a refilled disk. These were weighed by argument, and only the last was built.

| option | why not |
| --- | --- |
| Read the history when asked. | A day is about 7 million events. The first look after a change of leader, which is when an operator looks, would pay for all of them. Incidents are not in it. |
| Each replica tails its own history into a file. | It decodes every event a second time, on every replica. An emptied disk loses the file. |
| Keep it in the ledger. | `replay` and the simulation would pay for it, and a fault in a chart could stop a decision. |
| New event types for incidents. | Released clients of `/v1/events` fail on a type that they do not know. |
| Count between the ledger and the history, and save the counts with each checkpoint. | Chosen. Events are counted as objects. Refills and backups carry the file with no further code. |

Counting costs each replica about 0.7 µs for a query and its release: 2.6 ± 0.4 µs against 1.9 ± 0.2 for applying alone, by
`testing/benchmarks/run jmh LedgerBenchmark.apply` on a busy machine.

Incidents go through the log as one record that holds all the leader's present problems. A list, and not a start and an
end, means that a new leader need not know what the last one said. It waits 3 s before its first, or it would close every
incident that it had not yet noticed.

A tenant's use is its mean over 5 minutes, and not its peak. Peaks of several cells cannot be added: their sum can be above
a quota that was never exceeded.

Refusals are not copied. For each tenant, reason and slot, the counts hold the first and last seq, and a list reads only those
stretches of the history, at most 100,000 events for one page. `ActivityTest` holds the pages against a plain scan.

## The map

The old map was drawn in a fixed frame and scaled, so long names came out 4.5 pixels high on a phone. It is now laid out in
pixels, from the measured names, and grows taller where it must. In the first screenshot of that layout, links ran behind
sites that they did not join, and seemed to end there. Sites now swap seats within their region until few do.
