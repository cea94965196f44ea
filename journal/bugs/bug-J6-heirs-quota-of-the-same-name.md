# An heir's new quota does not count what a lost version admitted

Status: not a bug

A cut-off cell adds a quota, admits under it, and is lost. Its heir adds a quota of the same name, and the tenant then holds more than that.

Found by a reading of the code.

This is the documented rule that a new limit counts only later admissions. No living cell ever had the lost version, so in the surviving history the tenant had no quota when those queries were admitted. Had the lost cell added none, it would have admitted at least the same queries, and the heir's quota would count none of them. All that is admitted under the heir's quota stays within it, and `NeverOverbooked` and `HoldersFit` check that on the seeds that lose a version. The lost cell's holders cannot renew, so the excess ends with their leases.
