"""Samples a host's CPU, memory and metrics, and lets other hosts read its results."""

import contextlib
import functools
import http.client
import http.server
import json
import os
import threading
import time
from pathlib import Path

from host import Clock, direct, metrics
from layout import TrialError

PORT = 11999
SAMPLES = "samples.jsonl"
CLOCK = "clock"
SAMPLE_SECONDS = {"controller": 0.5, "store": 2}
OTHER_SECONDS = 5


def watch(host):
    """Sample this host and serve its results, read-only. `start` runs it."""
    address = host.name if host.name.startswith("127.") else ""
    server = Server((address, PORT), functools.partial(Files, directory=host.results))
    threading.Thread(target=server.serve_forever, daemon=True).start()
    every = min((SAMPLE_SECONDS.get(node["role"], OTHER_SECONDS) for node in host.nodes), default=OTHER_SECONDS)
    clock = Clock(0)
    with open(host.results / SAMPLES, "a", buffering=1) as samples:
        while True:
            print(json.dumps(sample(host, clock), separators=(",", ":")), file=samples)
            time.sleep(every)


class Server(http.server.ThreadingHTTPServer):
    request_queue_size = 1024  # Every checker asks at once.


class Files(http.server.SimpleHTTPRequestHandler):
    def do_GET(self):
        if self.path != f"/{CLOCK}":
            super().do_GET()
            return
        self.send_response(200)
        self.end_headers()
        self.wfile.write(repr(time.time()).encode())

    def log_message(self, *_):
        pass


def sample(host, clock):
    user, nice, system, idle, waiting, irq, softirq, stolen = map(int, Path("/proc/stat").read_text().split()[1:9])
    busy = user + nice + system + irq + softirq + stolen
    row = {"at": round(clock.now(), 3), "busy": busy, "ticks": busy + idle + waiting, "nodes": {}}
    for node in host.nodes:
        with contextlib.suppress(OSError):  # It is down.
            stat = Path(f"/proc/{host.pid(node['name'])}/stat").read_text().rpartition(")")[2].split()
            own = row["nodes"][node["name"]] = {
                "cpu": (int(stat[11]) + int(stat[12])) / os.sysconf("SC_CLK_TCK"),
                "mib": int(stat[21]) * os.sysconf("SC_PAGE_SIZE") >> 20,
            }
            if node["role"] in SAMPLE_SECONDS:
                own["metrics"] = {name: value for name, value in metrics(node).items() if value and "store=" not in name and "_bucket" not in name}
    return row


def fetch(name, path, patience=0):
    """Return a file from a host's results, waiting up to patience seconds for it."""
    deadline = time.monotonic() + patience
    while True:
        try:
            with direct.open(f"http://{name}:{PORT}/{path}", timeout=20) as answer:
                return answer.read()
        except (OSError, http.client.HTTPException) as error:
            if time.monotonic() > deadline:
                raise TrialError(f"fetch {path} from {name}: {error}") from error
            time.sleep(1)
