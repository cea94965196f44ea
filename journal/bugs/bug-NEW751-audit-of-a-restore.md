# NEW751. The audit misjudged the IDs of a restored cell

Status: fixed

The first fix [was lost](bug-GR4-lost-fixes.md). These faults were found by reading, and then shown by tests:

- A new generation shows an open lease as held while it waits for it to run out. The audit took that for a run past `max_run_s`.
- The archive does not know who has resumed a lease. The audit took such a reply for a handover that was undone.
- An ID whose decision was lost could read as undecided, with 404, and the audit passed.

**Cause.** Only the check for neglected leases told a reply from the archive from one of a cell that has the lease. The check of stale reads needs an event, and a lost ID has none.

**Fix.** `Dossier.showsRunning` tells the two replies apart. A lost ID's reads are compared with its earlier answers on the same clock.

**Not done.** A lost admission still counts against no capacity. Its release is lost too, so counting it would raise false alarms. The manual says so.

**Test.** Three cases of `RestoredCellTest`, each beside its sound or faulty twin.
