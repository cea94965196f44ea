# A stream of new tenants starved the busy ones

Status: fixed

Found with the stand-in for 300 sites. With 10,000 tenants, busy ones waited for seconds and got 429, though the leader could have planned their queries.

**Cause.** `Intake` set its virtual time to that of the least served tenant, and let nobody into a turn who was over 5 ms ahead. A new tenant starts at the virtual time,
so one in every turn held it still.

**Fix.** After each turn, the virtual time moves on to whoever is next. [The journal](../lean-leader.md) has the options.

**Test.** `IntakeTest.aBusyTenantKeepsUpThoughEveryTurnBringsANewOne`.
