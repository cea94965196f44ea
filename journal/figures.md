# Figures that show their doubt

**The problem.** We ran six sites in three cells under load, gave busy tenants limits, and cut off a continent. The page said "563 of 60" cores for a tenant
for which `topology show` gave 57 of 60. A tenant with no queries had half its quota "reserved". A loan stayed listed in full after it had lapsed.
Each number was computed correctly, and stood under a label that meant something else.

The options below were argued, not measured, unless a number is given.

| question | chosen | not chosen |
| --- | --- | --- |
| What stands beside a limit? | The quota resource from the capacity view, which is what admission checks. What the tenant holds has its own column. | The tenant's running queries, as before. That is wrong after any new limit, and always for `*`. |
| Who knows when stranded room returns? | The owner, from the term and the pins in its ledger. `CapacityViewTest` runs the clock to each stated time, and checks that the room is back. | A time for each pin: too long to read. The view gives the lapse and the last pin. |
| Who knows that a loan has lapsed, across a cut? | The view infers it from how long the borrower has not heard the owner. | Writing it off in the borrower's ledger, which would change the protocol for the sake of a display. |
| How is a partly known figure marked in the API? | By `stranded` beside `reserved`. The page and `topology show` then say "up to". | A fourth value of `figures`. Released Java clients fail on an unknown enum value. |
| What is "waiting"? | The waiting room, which is what the list reads. | Listing every undecided query. Most are decided within a round trip, and have no reason to show. |
| What does a list do while it has the focus? | It keeps its rows, and marks those that have ended. | Freezing it, as before, which shows ended queries as running. Refreshing it, which moves another query under the Enter key. |
| What happens to an incident that shrinks? | It keeps its first and latest message. | A new incident for each size, which could be one every 5 s. |

**What is still inexact.** For a resource whose owner is silent, the view adds what gossip last said of the others' use to the asking cell's present use. Gossip counts
held and earmarked room too, so the figure can be higher than the last fresh one. The page first called it "was 23%", until a 3-minute cut showed a quota drift from 58.5 to 45.4 cores under that label. It now says "about". A borrower's new leader counts the silence from its own start,
so it can list a lapsed loan for one more term, marked `unknown`.
