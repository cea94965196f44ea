# TS2. RelayIT never runs with the relays' default, and some tests can skip in silence

Status: fixed

`RelayIT` and the Spark trials on the emulated WAN set `spare_up_to` to 0. Six assumptions in `FileStampsTest` and `ChangingFilesTest` skip without root, a mount, a tmpfs or user attributes. One guards the read-only mount of [NEW200](bug-NEW200-write-behind-a-read-only-mount.md).

**Found by** a model's reading of the journal, the manual and parts of the code.

**Fix.** `RelayIT` runs with the default and with 0. Spark's trial has the modes `spare`, which CI runs, and `spare-faults`, which are `demo` and `faults` with the default.
Those two and `safety` keep 0, to check reserved rates and catch transfers halfway. A test whose machine lacks something now fails in CI, by `Needs.require`.
