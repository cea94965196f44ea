# Reading buckets with no mount

## The problem

A relay read only folders, so a bucket had to be mounted and declared `immutable`. Nothing checked that, and `rclone mount` with its cache on had served stale files in an earlier trial.

## The choice

`ObjectStore` wraps Amazon's SDK: conditional puts, and reads that name a version. It compares each answer's ETag and range with what it asked for, and its streams fail instead of ending early.
To the rest of a relay, an object is a `StoredFile` like a file on a disk, so conditions, digests, allowances and rates are the same code.

A relay asks the store for an object's version with a HEAD, and then for the bytes with `If-Match`. It remembers the last version of 4,096 objects. A GET whose own `If-Match` names that one skips the HEAD,
which is safe because the store checks the version again.

| option | why not |
| --- | --- |
| The JDK's `URLConnection` under the SDK | It is the lightest, but has no timeout for an upload that a frozen store stops reading. |
| The SDK's Netty client | It needs no thread for each waiting read, but ties the SDK to Vert.x's version of Netty. Each store gets 128 threads instead. |
| The SDK's retries | The second try of a conditional put takes the first for another writer's. Readers already resume. |
| The SDK's credential and region chains | They can ask a metadata address, or pick up another account's keys. |
| Pass the reader's headers straight to the store | One request always, but each maker's reading of ranges and conditions would become the relay's. |
| Writes through the relay | A relay takes none for folders either. Rows travel to the table's site, and are written there. |
| S3A's committers, for plain files | They need no rename, but still finish one object at a time, and an overwrite deletes first. So Spark refuses such writes. |

These were argued, and only the chosen one was built.

## Figures

`testing/spark/run buckets` counts the requests of one join, which reads three Parquet files at other sites. Each request to a relay takes a round trip of its route, and several run side by side.

| the same files in | requests to relays | requests from relays to the store |
| --- | --- | --- |
| folders | 14 | 0 |
| a bucket | 9 | 12 |

An object has no `.crc` to fetch. The store gets a GET for each request, and a HEAD for each file. With a HEAD for each request it would get 18, which is computed and was not run.

With `If-Match` and the check of the ETag taken out, `S3StoreIT` and `BucketsIT` each fail.

## What SeaweedFS 4.18 does

- **It drops keys from a listing** whose prefix ends inside a name. With pages of two, the prefix `a` gave `a/1` to `a/3`, and never `ab`. So `S3Store` lists whole folders and filters.
- A GET with `If-Match` of a deleted object gets 412. A HEAD then tells missing from changed.
- It holds writes for its first 15 s, but for the very first. I took that for the master's election, and cleared the master's folder at each start. The wait stayed, and the
  test that restarts the store lost its object, since the filer keeps its names in that folder too.

## What is left

- No other maker's store was run, and no bucket's throughput was timed.
- A read with a digest for its ETag, as of a folder with several copies, still takes a HEAD each time. Spark also wants such copies' times to be equal, which most tools that copy buckets do not give.
- A task at the bucket's own site reads through S3A, with Hadoop's timeouts and retries.
