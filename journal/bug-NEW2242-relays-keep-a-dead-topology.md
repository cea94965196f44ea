# NEW2242. Relays keep the link rates of a restored cell that was then fenced

Status: open

Found by a model's reading, as what [NEW2021](bug-NEW2021-agents-keep-a-dead-topology.md)'s fix leaves. A relay that carries a read while the restored cell believes itself alone takes up its version, which has jumped.
The standing cell's later versions are lower, so the relays ignore changes to links until all of them have been stopped together.

**Cause.** `Topologies` and `LinkRates` take only a higher version.

**Left to try.** Have a successor's versions pass any that a restore of an earlier cell could make. That gives every cluster versions of 13 digits after a fence.

**Expected failure.** `AmendmentTest.aSuccessorsVersionsPassThoseOfARestoreThatItNeverHeardOf`. It was not run on real processes.
