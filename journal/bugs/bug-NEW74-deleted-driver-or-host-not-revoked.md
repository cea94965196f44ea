# Deleting the driver's files, or a replaced host's folder, revoked nothing

Status: fixed

Found by a tester that was a model, on real processes, as it tried to break the fix of NEW55. With `driver.key` and `driver.pem` both deleted, or a host's folder deleted in the run that replaced the host, `configure` exited 0 and a worker went on taking the old certificates.

**Cause.** `Kit.revokeVanished` looked only at seats that are kept. The driver is no seat, and a removed seat was revoked only by its certificate's file.

**Fix.** It now looks at every earlier seat and at the driver, before any file is removed. Such a revocation goes by name and time, so it also covers what an interrupted run has issued for the node's new host. That certificate is issued again.

**Test.** `KitTest.soIsTheDriversThatWasDeletedWithItsKey` and `KitTest.soAreThoseOfAReplacedHostWhoseFolderWasDeleted` fail without it. `KitTest.theNewHostsCertificateFromAnInterruptedRunIsNotLeftRevoked` guards the second issue.

**Limit.** The kit does not record whether it ever had a driver. So the run that adds the first workers also revokes any earlier certificate of that name, and a kit without workers revokes none until it has some again.
