# MA9. A relay gave one query ranges from two versions of a file

Status: fixed

**Found by** a model's reading, and shown by a model tester. A file was replaced between two ranges with no `If-Match`, and both got 206.

**Cause.** Only files with several copies were pinned, in one table of 16,384 entries for all queries, which a restart emptied.

**Fix.** Every file is pinned, at both ends. The reader's relay keeps a query's pins for as long as it runs, and answers 412 to ranges of files that it has no room to pin. The source keeps them too, which covers a restart of the reader's relay, and two sites that read one copy.
A pin's key now names the output's site too. An input and its output could share one before.

**What lost.** Refusing files that are newer than the admission. A record has no time of admission, and outputs are always newer.

**Cost.** Up to an eighth of the heap at the reader's relay, and a 32nd at the source. A reader that wants a file's new version in ranges must name it. What this leaves is [NEW5080](bug-NEW5080-two-versions-after-both-ends-forget.md).

**Tests.** `OneVersionTest`, `PinnedVersionsTest`.
