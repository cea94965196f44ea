# A revoked node's earlier certificate stayed valid

Status: fixed

Found by a tester that was a model, on real processes. After a node's certificate had been issued again, removing the node or deleting its key revoked only the latest one. The earlier one, still good for up to a year after an ordinary renewal, was let in.

**Cause.** `revoked.json` held hashes, and the kit keeps no certificate that it has replaced. A renewal cannot revoke the old one itself, since the node uses that until its folder has been copied.

**Fix.** A revocation also names the node and a time, in `valid_from_before`, and covers all its certificates whose validity began earlier. That includes those that the previous release issued, of which no list could be made now. The same mistake had a second form: if the certificate's file was deleted along with the key, nothing was revoked. The name and the time now cover that too.

**Test.** `KitTest.soAreTheirCertificatesFromBeforeARenewal` and `KitTest.soIsOneThatWasDeletedWithItsKey` fail without it. On real processes, with a kit that 00a83f6 had made, a replica's mesh port refused the earlier certificates in both forms, and let the first in again when the new field was taken out. A replica and an agent of 00a83f6 ran and restarted in that cell: that release does not read `revoked.json`, so revocations hold at a node only once it is upgraded.

**Limit.** The time comes from the clock of the machine that runs `configure`. If that is set back past it, the node's next certificate is refused too, until the entry is corrected.
