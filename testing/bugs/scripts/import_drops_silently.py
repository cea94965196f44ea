"""FI12. `import` leaves out a result's size, a list of teams and a catalog's column, each with no notice.

CONTROL=1 names a site, a user and the column as `import` wants them.
"""

import json

from rig.verdict import CONTROL, Verdict, main, need
from rig.workspace import Workspace


def case() -> Verdict:
    user, sites = ("user", "allowed_sites") if CONTROL else ("tenant", "permitted_sites")
    with Workspace() as work:
        trace = work.folder / "trace.jsonl"
        log = f"start,duration_s,cpu_s,tables,output_gb,{user}\n2026-03-17 09:00:00,30,300,orders,50,ana\n"
        options = ["--catalog", work.save("catalog.csv", f"table,sites,gb,{sites}\norders,a,1,a\n")]
        options += ["--teams", work.save("groups.yaml", "teams: {finance: [ana]}")]
        options += ["--result-site", "b"] if CONTROL else []
        done = work.tollgate("import", work.save("log.csv", log), *options, "--out", trace, check=False)
        if done.returncode:
            need(any(word in done.stderr for word in ("result", "team", "permitted_sites")), f"`import`: {done.stderr}")
            return True, done.stderr
        query = json.loads(trace.read_text())["query"]
    kept = {
        "result": query["inputs"][0]["output_gb"] == 50,
        "team": query["tenant"] == "finance",
        "permitted_sites": "allowed_sites" in query["inputs"][0],
    }
    silent = [word for word, used in kept.items() if not used and word not in done.stderr]
    return not silent, f"left out with no notice: {silent}"


main(case)
