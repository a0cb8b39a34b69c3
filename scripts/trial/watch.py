"""Samples a host's CPU, disks, packets, memory and metrics."""

import contextlib
import json
import os
import threading
import time
from pathlib import Path

from exchange import SAMPLES, Server
from host import Clock, metrics

SAMPLE_SECONDS = {"controller": 0.5, "store": 2, "router": 2, "gateway": 5}
LOAD_SECONDS = 1
SECTOR_BYTES = 512


def watch(host):
    """Sample this host and serve its results, read-only. `start` runs it."""
    threading.Thread(target=Server(host).serve_forever, daemon=True).start()
    every = max((SAMPLE_SECONDS[node["role"]] for node in host.nodes), default=LOAD_SECONDS)
    clock = Clock(0)
    with open(host.results / SAMPLES, "a", buffering=1) as samples:
        while True:
            print(json.dumps(sample(host, clock), separators=(",", ":")), file=samples)
            time.sleep(every)


def counters():
    """Return the machine's counters, which only rise until it boots again."""
    user, nice, system, idle, iowait, irq, softirq, steal = map(int, Path("/proc/stat").read_text().split()[1:9])
    busy = user + nice + system + irq + softirq + steal
    tcp = dict(zip(*(line.split() for line in Path("/proc/net/snmp").read_text().splitlines() if line.startswith("Tcp:"))))
    # A disk with no device is made from another, which counts the same bytes.
    disks = [(device.parent / "stat").read_text().split() for device in Path("/sys/block").glob("*/device")]
    return {"ticks": busy + idle + iowait, "busy": busy, "steal": steal, "kernel": system + irq + softirq, "iowait": iowait,
            "read": SECTOR_BYTES * sum(int(disk[2]) for disk in disks), "written": SECTOR_BYTES * sum(int(disk[6]) for disk in disks),
            "in": int(tcp["InSegs"]), "out": int(tcp["OutSegs"]), "resent": int(tcp["RetransSegs"])}


def sample(host, clock):
    row = {"at": round(clock.now(), 3), "host": counters(), "nodes": {}}
    for node in host.nodes:
        with contextlib.suppress(OSError):  # It is down.
            stat = Path(f"/proc/{host.pid(node['name'])}/stat").read_text().rpartition(")")[2].split()
            own = row["nodes"][node["name"]] = {
                "cpu": (int(stat[11]) + int(stat[12])) / os.sysconf("SC_CLK_TCK"),
                "mib": int(stat[21]) * os.sysconf("SC_PAGE_SIZE") >> 20,
            }
            if node["role"] != "gateway":
                own["metrics"] = {name: value for name, value in metrics(node).items() if value and "store=" not in name and "_bucket" not in name}
    return row
