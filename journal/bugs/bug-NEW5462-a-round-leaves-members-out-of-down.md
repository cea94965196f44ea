# NEW5462. A group's round leaves members out of `down`

Status: open

The API says that a round's `down` gives each member's `lease.down`. After a site's loss, a group's first round names only those that it finds among the first 1,000 members, and all of a cell's groups share that allowance in each sweep.
The others hear of the loss a round later, which is a third of their lease. No lease is lost, and `remaining_s` and `not_renewed` are right.

**Found by** a model that reviewed `Suspects`. `GroupsTest.theFirstRoundAfterASitesLossNamesEveryMemberThatNeedsIt` shows it.

**Cause.** To unpack every placement at once stalled a large cell, so the look is spread over sweeps. It begins only with the group's next round, whose answer does not wait for it.
By the code, a new leader begins anew, so holders that knew of the loss can hear of a recovery for a round. That was not run.

**Not tried.** The look could begin when the loss is noticed, or an answer could say that its `down` is incomplete.
