"""KN53. In a session with no schema, a select from `TABLE(sequence(...))` is refused.

CONTROL=1 gives the function's whole name.
"""

from rig.trino import Trino
from rig.verdict import CONTROL, Verdict, main, need, until


def case() -> Verdict:
    with Trino() as trino:
        trino.open([{"name": "*", "sites": ["fra"], "gb": 0.01}])
        need(until(lambda: trino.run("SELECT 1") == "ok", 60), "a first statement to run")
        answer = trino.run(
            f"SELECT * FROM TABLE({'system.builtin.' if CONTROL else ''}sequence(start => 1, stop => 3))"
        )
        return answer == "ok", answer


main(case)
