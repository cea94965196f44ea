# NEW5080. Ranges can come from two versions once both ends have forgotten the first

Status: open

Found by a model, while it fixed [MA9](bug-MA9-ranges-of-two-versions.md). A reader that sends no `If-Match` is kept to one version by the memory of its relay and of the source. That leaves two cases:

- Both forget, and the file is replaced. For a read within a site they are one relay, so one restart is enough. On a link with a price, a restarted reader's relay answers 402.
- Two sites read one file from two copies that differ. They share no relay.

**Left to try.** Put the time of admission in a query's record, and have a relay that started later refuse ranges of an input that changed after it. The second case needs the pins in one place, such as the ledger.

**Test.** `OneVersionTest.noRangeIsOfASecondVersionAfterBothEndsRestart`.
