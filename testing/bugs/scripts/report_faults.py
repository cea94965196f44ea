"""Faults of the replay's report, and of `what-if`. The argument is a bug's ID. Those about the page need chromium."""

import re
from collections.abc import Callable

from rig.report import Report, transfer, two_sites
from rig.verdict import Verdict, main, need

EXAMPLE = "examples/import"


def dearer_change_first(report: Report) -> Verdict:
    known = "--catalog", f"{EXAMPLE}/catalog.yaml", "--topology", f"{EXAMPLE}/topology.yaml"
    report.tollgate("import", f"{EXAMPLE}/queries.csv", *known, "--out", report.folder / "trace.jsonl")
    totals = [change["trial"]["totals"] for change in report.data(topology=known[-1])["changes"]["best"]]
    ranked = [(total["refused_percent"], total["usd"]) for total in totals]
    return ranked == sorted(ranked), f"the changes' refusals and bills, in their order: {ranked}"


def limit_not_named(report: Report) -> Verdict:
    report.write(two_sites({"name": "etl", "max_cores": 100}), [transfer(20 * n, cores=200) for n in range(10)])
    named = {obstacle["kind"] for obstacle in report.data()["runs"][0]["obstacles"]}
    return named >= {"SITE", "CORE_QUOTA"}, f"both the site and the quota are too small, and it names {named}"


def advised_wait_differs(report: Report) -> Verdict:
    report.write(two_sites(), [transfer(200 * pair + lag_s, 128, 50) for pair in range(6) for lag_s in (0, 10)])
    advice = need([one for one in report.data()["changes"]["best"] if "max_wait_s" in one["description"]], "a wait")
    advised = advice[0]["trial"]["totals"]["refused_percent"]
    tried = report.data("what-if", "--max-wait-s", 60)["totals"][0]["refused_percent"]
    return advised == tried, f"with a wait of 60 s, the report has {advised}% refused, and `what-if` {tried}%"


def month_beside_trace(report: Report) -> Verdict:
    report.write(two_sites({"name": "etl", "max_monthly_usd": 1000}), [transfer(864 * n) for n in range(100)])
    month = report.data()["totals"][0]["refused_percent"]
    need(month > 50, "the budget to run out")
    rows = re.findall(r"<tr.*?</tr>", report.page().partition('id="policies"')[2].partition("</table>")[0])
    cells = re.findall(r">([^<]+)<", rows[1])
    return not {"0%", "$1,000"} <= set(cells), f"a month refuses {month:.0f}%, and the table has {cells}"


def blank_map(report: Report) -> Verdict:
    report.tollgate("workload", "calm", "--minutes", 15, "--out", report.folder)
    tracks = report.data()["runs"][0]["tracks"]
    highest = max(price for track in tracks if not track["link"] for price in track["prices"])
    need(highest <= 1e-9, f"prices too low for any colour, and not {highest}")
    drawn = "<canvas" in report.page().partition("Their prices")[2].partition("Fill of")[0]
    return not drawn, f"no site's price is above {highest}, and their map is drawn: {drawn}"


def wrong_plural(report: Report) -> Verdict:
    report.write(two_sites(), [transfer(0)])
    report.data()
    about = re.findall(r'id="about">([^<]+)', report.page())[0]
    return "1 queries" not in about, about


def month_overstated(report: Report) -> Verdict:
    """A job of $60 runs every 36 hours, which is 20 times a month."""
    report.write(two_sites(), [transfer(36 * 3600 * run + 60 * n) for run in range(12) for n in range(60)])
    data = report.data()
    usd = data["totals"][0]["usd"] if data.get("traces_per_month") else None
    return usd is None or usd < 1260, f"a month costs $1200, and the report says {usd}"


CASES: dict[str, Callable[[Report], Verdict]] = {
    "RP3": dearer_change_first,
    "RP4": limit_not_named,
    "RP5": advised_wait_differs,
    "RP6": month_beside_trace,
    "RP7": blank_map,
    "RP8": wrong_plural,
    "KN49": month_overstated,
}


def case(bug: str) -> Verdict:
    with Report() as report:
        return CASES[bug](report)


main(case)
