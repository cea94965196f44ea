# TS2. RelayIT never runs with the relays' default, and some tests can skip in silence

Status: open

`RelayIT` and the Spark trials on the emulated WAN set `spare_up_to` to 0. Six assumptions in `FileStampsTest` and `ChangingFilesTest` skip without root, a mount, a tmpfs or user attributes. One guards the read-only mount of [NEW200](bug-NEW200-write-behind-a-read-only-mount.md).

**Found by** a model's reading of the journal, the manual and parts of the code.

**Right.** The defaults are tested, and nothing skips in CI. Spark's other trials now run with the default. The skips remain.

**No expected failure.** The fault is in the tests themselves.
