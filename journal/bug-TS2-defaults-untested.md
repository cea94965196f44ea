# TS2. Spark's trials never run with the relays' default, and four tests can skip in silence

Status: open

`RelayIT` and every Spark trial set `spare_up_to` to 0. Four assumptions in `FileStampsTest` and `ChangingFilesTest` skip without root, a mount, a tmpfs or user attributes. One guards the read-only mount of [NEW200](bug-NEW200-write-behind-a-read-only-mount.md).

**Found by** a model's reading of the journal, the manual and parts of the code.

**Right.** The defaults are tested, and nothing skips in CI. No fix was tried.

**No expected failure.** The fault is in the tests themselves.
