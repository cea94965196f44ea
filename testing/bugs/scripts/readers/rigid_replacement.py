"""RE7. A holder has `time_to_move_s` to call `moved()` after a replacement, also if the new query is rigid and preemptible.

On an otherwise idle site of 100 cores, a Python holder replaces a reservation of 80 cores by a preemptible query of 70, and
calls `moved()` after 5 s of the 25 s or more that it is given. CONTROL=1 calls it at once.
"""

from kit import *

sys.path.insert(0, str(ROOT / "clients/python/src"))
import tollgate


def query(key, cores, **more):
    inputs = [{"sites": ["a"], "allowed_sites": ["a"], "gb": 0, "cores": cores}]
    return {"id": key, "duration_s": 600, "max_wait_s": 20, "value": 1e6, "inputs": inputs, **more}


def work(reservation, seconds):
    end = time.monotonic() + seconds
    while time.monotonic() < end:
        reservation.check()
        time.sleep(0.02)


def case(c):
    c.up(estate("abc", []), "--wan", "off")
    try:
        with tollgate.Client([c.url()]).reserve(query("old@a", 80)) as reservation:
            work(reservation, 2)
            try:
                reservation.replace(query("new@a", 70, preemptible=True))
            except tollgate.NotAdmitted:
                return True, "the replacement was refused, and the old query is held"
            replaced_at, allowed_s = time.monotonic(), reservation.time_to_move_s
            need(allowed_s > 10, "time to move")
            work(reservation, 0 if CONTROL else 5)
            reservation.moved()
            work(reservation, 6)
    except tollgate.LeaseLost as lost:
        return (
            False,
            f"{time.monotonic() - replaced_at:.1f} s into its {allowed_s:.0f} s to move, the only query on the estate got {lost!r}",
        )
    return True, "the work ran on"


main(case)
