# NEW5240. A relay still gives one query two versions of a file: under another spelling, or after If-Match

Status: fixed

Rank 1: a wrong answer in silence, though only for a reader whose requests differ. A model tester found it on a real cluster with no fault, while it tested the fix of MA9.

**Promise.** Without `If-Match` or `If-Range`, a query is kept to the first version that it read of each file, and a range of another version gets 412. NEW5080 lists the exceptions, and neither of these is one.

**Steps.**

1. Read the first half of `day=1`. Replace the file by a rename. Read the second half as `day%3D1`, as another HTTP library would spell a Hive partition.
2. Read the first half of another file with `If-Match`, from an ETag that the query did not get by a read of its own. Replace the file. Read the second half with no condition.

Both second reads give 206 with the new version's bytes, in 2 of 2 runs. `d//file` and `d/./file` do as the first. With one spelling and no `If-Match`, both give 412.

**Cause.**

1. `ReadEndpoints` and `ServedVersions.keep` make a pin's key from the path as it was sent. Only `ExposedFolders` decodes it, later.
2. `PinnedRead.open` and `ServedVersions.keep` return before they pin if the request names a version. So the first read with no condition pins whatever is there then.

**Fix.** Both ends make the key from the decoded path, without empty names and `.`. They decode it byte by byte, so that two names which are not UTF-8 stay apart.
A read that names a version sets the pin if its condition holds, and is never refused. If it names a digest of a single copy, the source pins the copy's own mark, by which later reads go.

**Cost.** Readers that send `If-Match`, such as Spark, now take pins too, within the same share of the heap.

**Tests.** `OneVersionTest.anotherSpellingOfThePathGetsNoOtherVersion`, `aFirstReadThatNamesItsVersionPinsIt` and `aConditionThatFailsPinsNothing`.
