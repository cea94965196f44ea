"""Once a query has been resumed, a replacement for which its earlier holder was waiting should not end it."""

import sys
import threading
from contextlib import suppress

from local import AGENTS, HOME, Cell, comes_true, main, query, until

sys.path.insert(0, str(HOME / "clients/python/src"))
import tollgate


def fault(cell: Cell) -> str | None:
    cell.found()
    first, second = (tollgate.Client(cell.nodes[AGENTS[0]]["url"]) for _ in range(2))
    if not first.submit(query(7, id="other", lease_s=600, max_wait_s=60)).held:
        raise RuntimeError("the site was not filled")

    def hold() -> None:
        with suppress(tollgate.TollgateError), first.reserve(query(1, id="job", lease_s=6)) as reservation:
            reservation.replace(query(5, id="grown", lease_s=6, max_wait_s=60))

    threading.Thread(target=hold, daemon=True).start()
    until(lambda: cell.call(AGENTS[0], "/v1/queries/grown/query")[0] == 200)
    try:
        with second.resume("job") as successor:
            second.cancel("other")
            comes_true(successor.lost.is_set, 15)
    except tollgate.LeaseLost:
        return "the new holder lost its lease"
    return None


main(fault)
