# A relay mishandled three kinds of path

Status: fixed

With no locale, `é.txt` got 404. A path with `..` told whether a folder outside existed. `--expose` took `s3a://lake/orders` for a local path.

**Found by** a tester that was a model.

**Cause.** Names went through Java strings, which are encoded as the locale says. `..` was resolved on the disk before it was checked. A URL was not recognized.

**Fix.** Names become paths by way of a URI, which keeps their bytes. `..` is refused before the disk is asked. A URL is refused with the cure.

**A wrong step.** The same change made `/health` 503 while a folder is missing, and `up` then waited in vain for a scratch folder that Spark makes later. `up` now asks a relay's `/live`, and `RelayIT` has such a folder.

**Test.** `ExposedFoldersTest`, which runs with `LC_ALL=C`. By its steps: 404, 200 and 404 on the release, and 200, 403 and 403 now. The URL is shown by the test alone.
