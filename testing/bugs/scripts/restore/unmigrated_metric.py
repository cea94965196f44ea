"""RS7. After a migration, the archive takes the migrated segments. history_unmigrated_events must stay 0.
OLD names the bin/tollgate of 0.5.0. Without it, that release is built from the history, under target/releases."""

from kit import *


def old_release():
    if "OLD" in os.environ:
        return Path(os.environ["OLD"])
    folder = Path("target/releases/0.5.0").resolve()
    if not folder.exists():
        subprocess.run(["git", "clone", "-q", "--no-checkout", ".", folder], check=True)
    subprocess.run(["git", "checkout", "-q", "9e0cba91"], cwd=folder, check=True)
    subprocess.run([folder / "bin/tollgate", "--version"], check=True)
    return folder / "bin/tollgate"


def case(c):
    c.up(mesh({"a": "eu"}), "--replicas", 3, "--wan", "off", launcher=old_release())
    for n in range(20):
        c.admit(f"q{n}@a", pinned(1, "a"))
        c.sure("POST", f"/v1/queries/q{n}@a/complete")
    c.run("down", "--dir", c.dir)
    c.run("up", "--dir", c.dir, *(() if CONTROL else ("--archive", f"file://{c.archive}")))
    replicas = c.named(role="replica")
    need(until(lambda: c.sure("GET", "/v1/topology")[1]["feature_level"] == 5, 90), "level 5")
    c.admit("new@a", pinned(1, "a"))
    need(
        until(lambda: all("The history is migrated" in (c.dir / f"logs/{r}.log").read_text() for r in replicas), 60),
        "the migration to end",
    )
    if not CONTROL:
        need(
            until(lambda: all(c.metric(r, "history_archived_ids") for r in replicas), 60), "the old IDs to be archived"
        )

    def left():
        return [c.metric(r, "history_unmigrated_events") for r in replicas]

    if until(lambda: any(left()), 20):
        return (
            False,
            f"every replica has logged that its history is migrated, but history_unmigrated_events is {left()}",
        )
    return True, "history_unmigrated_events stays 0"


main(case)
