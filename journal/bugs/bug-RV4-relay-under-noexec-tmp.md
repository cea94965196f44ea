# RV4. A relay served no mutable folder if /tmp was noexec

Status: fixed

A reviewer that was a model found it by reading. A tester that was a model then got 502 for each read, with a linker's message.

**Cause.** JNA unpacks its library into the temporary folder of a user with no home, and was first loaded by a read.

**Fix.** The systemd unit gives it a cache folder. A relay that needs the library loads it at its start, or exits and names the cure.

**Test.** `FileStampsTest.aRelayThatCannotLoadItsLibrarySaysSoAtItsStart`. The unit was not run under systemd.
