# NEW5241. After `chmod` or `ln`, a running query gets 412 for a file whose bytes have not changed

Status: fixed

Rank 2: a wrong refusal. A model tester found it on a real cluster with no fault. The fix of MA9 brought it in: 372f7f3c serves these ranges.

**Promise.** A query can read its inputs in ranges, and only a range of another version gets 412. The manual says that a single copy's ETag changes with mode, owner or links. Until now that touched only readers that sent `If-Match`, and so knew how to go on.

**Steps.**

1. Expose a folder, here with `immutable: true`. Read the first range of two files, with no condition.
2. Run `chmod 444` on one. Give the other a hard link outside the folder, as a backup by `cp -al` does.
3. Read the next ranges.

Each gets 412, "The file has changed since this query first read it", in 2 of 2 runs. So does every retry, even after a read of the whole file. One `chmod -R` or snapshot of a lake thus fails every running query that reads plain ranges. With the files left alone, all get 206.

**Cause.** Every file is now pinned by its mark. With one copy that is `FileVersion.ownMark`, a hash of `FileStamps`, which includes the inode's change time. `PinnedRead.kept` and `ServedVersions.keep` compare it in immutable folders too.

**Fix.** In an immutable folder the mark has the file's birth time in place of its change time, so the ETag, the pins and a read that is under way all outlast a new mode, owner or link. An ETag of 0.6.0 still names its version.

**Lost,** by argument. Inode, size and modification time alone. ext4 gives a new file a deleted one's inode, and `cp -p` can set the rest, so a query could get two versions again.
Java's `creationTime` lost too: where it has no birth time it may give the modification time, which a small file's birth time often equals. So `Births` calls `statx`.

**Cost.** Two more system calls for each read of an immutable folder. What is left is [NEW5441](bug-NEW5441-chmod-refuses-ranges-in-a-mutable-folder.md).

**Tests.** `OneVersionTest.aNewModeOrLinkMakesNoNewVersionInAnImmutableFolder` and `aFileThatIsMadeAgainWithTheSameSizeAndTimeIsANewVersion`.
