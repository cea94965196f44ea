"""A router's link, for BypassBenchmark: slow_link.py BYTES_PER_S BUFFER_S DELAY_S LOSS PORT...

What is sent from those loopback ports shares one queue, which drops what does not fit. A queue on the
sender's own device would not do, since Linux lets each socket put only a few packets there.
"""

import fcntl
import os
import random
import select
import struct
import subprocess
import sys
import time
from collections import deque
from pathlib import Path

TUNSETIFF = 0x400454CA
TUN_WITHOUT_HEADER = 0x1001
ETHERNET_BYTES = 38


def divert(ports: list[str]) -> int:
    tun = os.open("/dev/net/tun", os.O_RDWR)
    fcntl.ioctl(tun, TUNSETIFF, struct.pack("16sH", b"slow", TUN_WITHOUT_HEADER))
    for setting in ("route_localnet", "accept_local"):
        Path("/proc/sys/net/ipv4/conf/slow", setting).write_text("1")
    commands = ["link set slow txqueuelen 10000 up", "route add 127.0.0.1 dev slow table 100", "rule flush"]
    commands += [f"rule add pref 1 iif lo ipproto tcp sport {port} lookup 100" for port in ports]
    subprocess.run(["ip", "rule", "del", "pref", "0"], check=False, capture_output=True)
    for command in [*commands, "rule add pref 2 lookup local"]:
        subprocess.run(["ip", *command.split()], check=True)
    return tun


def carry(tun: int, bytes_per_s: float, buffer_s: float, delay_s: float, loss: float) -> None:
    on_their_way: deque[tuple[float, bytes]] = deque()
    free_at_s = 0.0
    while True:
        wait_s = max(0.0, on_their_way[0][0] - time.monotonic()) if on_their_way else None
        if select.select([tun], [], [], wait_s)[0]:
            packet = os.read(tun, 2048)
            now_s = time.monotonic()
            if free_at_s - now_s < buffer_s and random.random() >= loss:
                free_at_s = max(free_at_s, now_s) + (len(packet) + ETHERNET_BYTES) / bytes_per_s
                on_their_way.append((free_at_s + delay_s, packet))
        while on_their_way and on_their_way[0][0] <= time.monotonic():
            os.write(tun, on_their_way.popleft()[1])


if __name__ == "__main__":
    device = divert(sys.argv[5:])
    print("ready", flush=True)
    carry(device, *map(float, sys.argv[1:5]))
