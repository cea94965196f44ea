"""A backup from between two restores should be refused, or its replica refilled."""

from local import AGENTS, REPLICAS, Cell, main, until


def restore_all(cell: Cell) -> None:
    cell.kill(*REPLICAS, *AGENTS)
    for name in REPLICAS:
        cell.put_back(name, "monday")
    cell.start(*REPLICAS, *AGENTS)
    until(lambda: all("backups" in cell.call(name, "/health")[1] for name in REPLICAS))
    cell.run(f"replica override --data-dir {cell.nodes[REPLICAS[0]]['data_dir']} --accept-data-loss")
    cell.await_ready()


def fault(cell: Cell) -> str | None:
    cell.found()
    cell.admit(1)
    cell.back_up("monday")
    restore_all(cell)
    cell.admit(1)
    cell.back_up("tuesday")
    restore_all(cell)
    return "an admitted query reads 404" if cell.forgets_on("tuesday", cell.admit(3600, reads=300)) else None


main(fault)
