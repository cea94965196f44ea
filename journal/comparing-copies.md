# How copies of a file are compared

## The problem

Time and size do not tell two copies apart ([NEW500](bugs/bug-NEW500-copies-of-equal-time-and-size.md)). It was the second fault of this kind, after [length alone](bugs/bug-W11-stale-copy-of-equal-length.md), so no third sign was added.
The rule is that a copy is read only if it has the very bytes that were listed. A folder with one copy should pay nothing for that, and no file may cross a link just to be compared.

## The choice

An ETag is `"TIME-SIZE-MARK"`, and the mark alone is compared. It is one of two things:

- **One copy in one state:** a hash of the site, inode, change time, time and size. It costs a `stat`, and no other copy satisfies it.
- **The SHA-256 of the contents.** The relay at the copy's site computes it once for each state, and keeps it in memory. Every equal copy satisfies it.

The reader's relay says when the placement has routes from only one copy, since it alone knows that, and any other read gets a digest. The first design had it ask for the digest instead. A relay of 0.4.0 would never have asked, and its reads of two equal copies would have failed during an upgrade. So the relays' files need no new field, and a forgotten one cannot make a read unsafe.
If one copy fails the condition, it tries the others.

Spark's driver asks the relay of the listed copy for each file's digest, once for each scan. A task that reads its own site's copy compares that with its own relay's, before and after. A task that reads through a relay sends it as `If-Match`.

The listed copy is that of the driver's site. If that site has none, the driver sees the files through a mount, and nothing says where it leads. NFS shows a file's own inode and change time, so the copy that has both is the listed one.
Where no copy does, as behind FUSE or HDFS, every copy must answer, and those of the listed time and size must agree.

| option | why not |
| --- | --- |
| A digest in every ETag | A file would be read whole to serve its footer, even where there is nothing to compare it with. |
| Only the mark of one copy | Two routes from equal copies would fail each other's `If-Match`, and Spark could never use a second copy. |
| The driver computes the digest | Its mount may lead to another site, so each file would cross a link, and restricted rows would leave their sites. |
| Spark's tasks compute it | The listed copy's site is often the busy one, and the statement holds no cores there. Each application would read every file again. |
| Hadoop's `.crc` files | Most files have none, and `rsync -a` leaves a stale one beside a stale file. |
| Refuse times in whole seconds | It catches `tar`, but refuses mounts of S3, and misses `touch -r`. |

These were argued, and only the chosen one was built.

## Costs

- The first scan of another copy reads each of its files whole at two sites, whatever columns it needs. A relay that restarts does so again.
- The driver makes one request for each file with several copies, 32 at a time, unless the whole scan runs on its own site's copy.
- A change of owner, mode or link count moves the change time, and so gives a single copy a new ETag.
- A digest of a restricted file reaches the driver. It confirms a guess at the whole file, and tells nothing else.
- That NFS shows the inode and change time rests on knowledge of it. Only local folders and symbolic links were run.
- Spark's extension needs relays of 0.5.0 to read another site's copy, and a relay that can serve the folder. If the relay of the copy that the driver mounts is lost, no other copy is read in its place.
