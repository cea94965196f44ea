# MA22. Usage leaves out or doubles core-hours in silence

Status: open

Found by a model's reading of the manual and the code.

**Fixed.** An agent no longer drops notes while a cell is away ([BK7](bug-BK7-spare-goes-unbilled.md)), and the audit checks core-hours ([PU13](bug-PU13-audit-passes-spent-core-hours.md)).

**Left.** A killed agent loses up to a minute of each query's spare, since its meters are in memory alone. Two agents that are cut apart both count for up to 3 s. After a restore, the hours between a quiet cell's last event and its loss are billed to nobody. Reports mark none of this.

**Not tried.** The site's other agent would have to hear of each grant, and the ledger to tell two agents' reports of one stretch apart. That is a new protocol.

**Test.** `NotesTest.anAgentThatIsKilledLosesNoGrant`, marked `@KnownBug`, shows the first.
