#!/usr/bin/env python3
"""IB12. A driver at fra expires the snapshots of a table whose data files are in a bucket at sin. It may list and delete them, but not read them.

That is what docs/iceberg-rules.md asks for, and all that a folder with aggregatesMayLeave permits.
Right: the unneeded files are deleted. CONTROL=1 leaves the bucket open, so that the driver may read it too.
"""

import subprocess
import sys

sys.dont_write_bytecode = True
from buckets import CONTROL, SECRET, STORES, Buckets, main


def status(user, method):
    """Of a request for a probe in that bucket."""
    return subprocess.run(
        [
            "curl",
            "-s",
            "-o",
            "/dev/null",
            "-w",
            "%{http_code}",
            "--noproxy",
            "*",
            "-X",
            method,
            "--aws-sigv4",
            "aws:amz:us-east-1:s3",
            "-H",
            "x-amz-content-sha256: UNSIGNED-PAYLOAD",
            "--user",
            f"{user}:{SECRET}",
            *(["-H", "Content-Type: text/plain", "-d", "x"] if method == "PUT" else []),
            f"http://127.0.0.1:{STORES['sin']}/people/tables/probe",
        ],
        capture_output=True,
        text=True,
    ).stdout


def case():
    with Buckets({"lake-sin": ("sin", None), "people": ("sin", None) if CONTROL else ("sin", ["sin"], True)}) as lake:
        plain, placed = lake.start(both={"spark.sql.catalog.lake.warehouse": "s3a://lake-sin/tables"})
        rights = [status("admin", "PUT"), status("fra", "GET"), status("fra", "DELETE"), status("admin", "GET")]
        if rights != ["200", "200" if CONTROL else "403", "204", "404"]:
            raise RuntimeError(f"The store does not give the driver the intended rights: {rights}")
        plain.sql(
            "CREATE TABLE lake.db.t USING iceberg TBLPROPERTIES ('write.data.path' = 's3a://people/tables/t') AS SELECT id FROM range(100)"
        )
        plain.sql("INSERT OVERWRITE lake.db.t SELECT id FROM range(0, 10, 1, 1)")
        count = """var path = new org.apache.hadoop.fs.Path("s3a://people/tables/t");
                   return path.getFileSystem(spark.sparkContext().hadoopConfiguration()).listStatus(path).length;"""
        before = placed.java(count)["rows"][0]
        error = placed.attempt("CALL lake.system.expire_snapshots('db.t', TIMESTAMP '2100-01-01')").get("error", "")
        after, snapshots = plain.java(count)["rows"][0], plain.sql("SELECT count(*) FROM lake.db.t.snapshots")[0]
        print(error)
        return (
            after == "1" and not error,
            f"Of {before} data files, {after} are left, with {snapshots} snapshot, which needs 1. {error[:300]}",
        )


main(case)
