"""ST2. With one flipped bit in its table of IDs, a follower exits at every start, before its repair can run.

CONTROL=1 flips a bit in a table of events.
"""

from pathlib import Path

from rig.cell import Cell
from rig.verdict import CONTROL, Verdict, main, need, until


def flip(file: Path, offset: int) -> None:
    content = bytearray(file.read_bytes())
    content[offset] ^= 1
    file.write_bytes(content)


def case() -> Verdict:
    with Cell() as cell:
        replicas = cell.found()
        victim = replicas[2]
        cell.fill(40)
        need(until(lambda: all(map(cell.checkpoints, replicas)), 30), "a checkpoint at each replica")
        cell.kill(victim)
        cell.fill(36)  # The cell goes on meanwhile, to its next checkpoint.
        ids, *_, events = sorted(cell.checkpoints(victim)[-1].glob("*.sst"), key=lambda file: file.stat().st_size)
        if CONTROL:
            flip(events, events.stat().st_size // 2)
        else:
            flip(ids, ids.read_bytes().index(b"rocksdb.") - 500)  # In its Bloom filter.
        cell.load()
        for attempt in range(1, 7):
            cell.start(victim)
            until(lambda: not cell.alive(victim) or "The damage is repaired" in cell.log(victim), 40)
            if cell.alive(victim) and cell.ready(victim, seconds=20):
                return True, f"it is ready at start {attempt}"
            cell.kill(victim)
        return False, f"six starts ended, the last with: {cell.log(victim).splitlines()[-1]}"


main(case)
