# NEW3930. A restarted agent shared for ever by one late report of a lost owner

Status: fixed

**Found by** seed 2511133 of `simulate`, among fresh ones. `SpeedsFit` saw all 3 Gbit/s of a link given as spare beside a floor of 1.1. No reservation was overbooked.

**Cause.** The link's owner admitted the floor, told the site's agent, and was lost. The agent restarted. Then a probe arrived that the owner had sent before the admission, seconds late.
It was the agent's only report, and an owner's last figures stand through any silence, so that an election stops nothing.

**Cure.** They now stand only if the agent has once had that owner's reports for 1.5 s, each newer than the last and with no gap over a second. Otherwise it offers nothing beyond 3 s after the last one. See `SiteReservations.trustedUntil`.
`SharingTest.restartedAgentsDoNotGoOnSharingByALateReportOfALostOwner` fails without it.

**Tried first.** To distrust all that an agent hears in its first 10 s, since no message is that late. Two fault tests failed, rightly: spare dipped in an election that came soon after a start.

**What it leaves.** One late report still lends for 3 s. And three or more old ones that come under a second apart, over a slow link or from a deposed leader, are believed for as long as no newer one comes. That needs the cell to be lost too. To rule that out, a probe would have to echo something of the agent's present life, which is a new field in the protocol.
