# W25. The install loop and the runbook broke on IPv6 hosts

Status: fixed

A tester that was a model found it. `rsync` asked for the host `2001`, and `on` for `[2001:db8:7::1]`.

**Cause.** `rsync` needs brackets around such an address, and `ssh` takes none.

**Fix.** The loop puts brackets around every host, which `rsync` allows. `on` drops the URL's.

**Test.** `StepsTest.rsyncAsksSshForTheBareHost` and `RunbookTest.onGivesSshAnIpv6AddressWithoutBrackets`.
