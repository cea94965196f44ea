# W18. With many queries waiting, the leader's code crawls

Status: fixed

A replay of `storm` in which each query may wait for its own duration was stopped after 17 minutes. With no waits it takes under 3. A live leader runs the same code.

**Found by** a tester that was a model, on real processes.

**Cause.** Stack samples first blamed `Holds.consider`, which is only a part. We counted a cell's work in each virtual second after the first burst, with 1,800 waiting: up to 22,000 plans in vain, and 2,000 bookings that fell through, for about 100 decisions.
All cells book the same freed room, and most give way. Each such flutter looks like a release, and earns every line on that route four more plans. [KN32](bug-KN32-race-has-no-winner.md)'s fix left about 400 such bookings, and 12,000 plans.

**What was tried.** A line of over 64 was offered nothing for a second after an offer found no taker, unless the room doubled. That left 400 vain plans, but 40 virtual seconds still took 150 s of CPU.
A fifth of it was `RunningQueries.allReleasedBy`. In one second, queries were also due 4,664 times, perhaps one holder that has its room and is still refused. The change was not kept, since it alters who is admitted and did not cure the bug.

**The main cause** showed once the rest was bounded: 160,000 plans in 20 virtual seconds, nearly all of holders. A holder was due whenever its room was unreserved, but its plan could not use what the cell had yielded to the owner's own hold.
So it was refused, took its hold again, and was due again at once.

**Fix.** Yielded room counts as lacking, and a holder is due only at the moment when it comes to have all that it needs. That ends any such loop, whatever else refuses it.
Offers in vain also have a budget of 100 plans a second, plus four for each offer that is taken. Past it, the lines that offer in vain take turns, and the others go on.

| the first 1,200 s of `storm` | plans in the 40 s after the burst |
| --- | --- |
| before | stopped after 11 of those seconds |
| with the budget | 745,000 |
| and with no loop | 38,000 |

**Test.** `PlansOfALongLineTest`, in which 16 of 25 random bursts took over 1,000 plans a query before. `OffersTest` has the budget.

**Run again.** The whole of `storm` takes 48 s with no waits and 210 s with them, on a busy machine. That is within the five times that the case allows, but not by much.

**Cost.** While a cell is past that budget, freed room may be offered later, by about 10 ms for each line that rests.

**Since then.** [One line](../one-line.md) has replaced this design. Each line has a credit of failed plans, and `PlansOfALongLineTest` still passes. `Offers` and its test are gone.
