# MA14. A cell that is rolled back to snapshots can decide answered IDs anew

Status: impossible

This is [J1](bug-J1-rollback-without-a-witness.md), which a model found to be missing from the known issues. It is now listed there.

J1's argument was read again, and still holds. A cell that returns from a power failure with no operator cannot tell that from a rollback of every machine that it can hear.
The archive is one more witness that may be silent: waiting for it would stop a cell that reboots during the store's outage.
