# A replaced host's certificate was not revoked if only its file had been deleted

Status: fixed

Found by a tester that was a model, on real processes, as it tried to break the fix of NEW74. It deleted a node's `.pem` in the kit, left the key, and replaced the host. `configure` exited 0, and a worker went on taking the old certificate.

**Cause.** A node was revoked by name and time only if both files were gone, and otherwise by its certificate's file.

**Fix.** A node that leaves its host is revoked by name and time whenever that file is missing.

**Test.** `KitTest.soIsThatOfAReplacedHostWhichWasDeletedWithoutItsKey` fails without it.
